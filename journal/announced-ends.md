# Every end that a scheduler announces brings a last commit

Testers found seven ways in which a job that followed the manual ended without its last checkpoint, or was not requeued.
Our tests had set Slurm's variable by hand, used the tracker that signals every process, and had no terminal.
The options that were not taken were weighed by reading, and were not built.

## Who asks Slurm for the limit

| Option | |
|---|---|
| Read `SLURM_JOB_END_TIME` | Slurm 22.05 has none, and it never changes. It remains the first value, for containers without `squeue` |
| The front asks, and tells the desks | There is no front under a plain `srun`, with `--join` or on one machine, so it needs three more askers. Jobs without checkpoints would ask too |
| Link `libslurm` | Its interface changes with each release |
| **Rank 0 of the library asks, on a thread** | One place for all launchers. The other ranks learn of it in the vote that they hold anyway |

It asks after a quarter of the time that is left, but every 5 to 30 s. A limit that is cut to less than that is met only by SIGTERM.

The price is a child inside the user's process. `popen` would send the program a SIGCHLD, and a shot farm's `wait()` could take our child for its own.
A child without an exit signal gets one back at `exec`, so a second process stands between, which shares our memory and never calls `exec`.
The launcher fails a job whose ranks leave a killed process behind. So that process also collects what a site's wrapper of `squeue` leaves, and `MPI_Finalize` ends an open question.

In the tester's job, with a limit of 60 s, ten steps in a second and a save of 3 s, the commits came at steps 52 and 471.
With an interval of an hour nothing has measured the cost, and the last commit begins under a second before the limit. It then depends on the grace.

## A job without a step

With `proctrack/cgroup`, Slurm's last SIGTERM reaches only tasks and the script's shell. `--signal` and a preemption reach only tasks.

| Option | |
|---|---|
| Advise `exec` alone | Old scripts stay broken, and `exec` does not help with the other two |
| Start a list's hosts by `srun` | A list may name hosts outside the allocation, and `--local-nodes` would still hear nothing |
| Poll the job's state | Too slow for a `KillWait` of 30 s at a rate that a controller bears, and it shows no `--signal` |
| **An idle step that passes signals on** | It overlaps the others, and takes no resources |

The step starts after half a second, so that short jobs cost Slurm nothing. A signal before it is up is missed.
Its first form wrote one byte for each signal, and nothing arrived: Slurm holds a task's output until the line ends.

## Signals that mean SIGTERM

The tester proposed to hold each SIGHUP back for 2 s, in case the keepers report a SIGTERM. That delays every real hangup, and fails without a step.
The kernel names the sender, so we look whether it is `salloc`. Likewise it tells Ctrl-C from LSF's SIGINT.

LSF signals every process. Catching SIGINT in the library would save neither wrappers, nor programs with only a handler for SIGTERM, nor Python, which raises an exception.
An ignored signal outlasts `exec`, so ranks start that way, and get our SIGTERM. The library catches SIGINT only under other launchers, or beside a handler of the program's.

## Preemption

A longer script could ask Slurm, but old scripts look only for 75. A preempted job has lost its machines, so that is the right code.
It costs one `squeue`, of at most 5 s, and only in a job that is about to exit with 143.

## What was run

Slurm 22.05 with three trackers: `pgid` in the tests, and `linuxproc` and `cgroup` in the testers' cases.
The released manual's script for requeueing was run as an ordinary user under `cgroup`, with a save of 3 s. It committed at `scancel`, `scontrol requeue` and a preemption, and was requeued after the last.
LSF and Grid Engine were played by their variables and signals.
