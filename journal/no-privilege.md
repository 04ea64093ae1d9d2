# Sluice needs no privilege

Every test ran as root. Testers who ran as a user found that [no knock left](bugs/ordinary-user-cannot-knock.md), and that with `hidepid` [tasks ran as separate jobs](bugs/hidepid-runs-a-cleared-program-alone.md).

## The knock

It must tell an open port from a closed one, and `srun` must see no call, or it prints an error.

| Option | Outcome |
|---|---|
| a socket filter, as before | needs `CAP_NET_ADMIN` on current kernels |
| `IP_MINTTL`, so that the kernel drops and counts the answer | only thought through: it drops a reset too, so open and closed look alike |
| a whole call, and `TCP_DEFER_ACCEPT` on our own listeners | no help for `srun`'s port |
| **`TCP_DEFER_ACCEPT` on the caller, and a reset** | chosen. The kernel holds the last segment of the handshake back for 200 ms. An owner that is later than that still gets the right answer, and the port gets one empty call |

## A hidden slurmstepd

With `hidepid` a user can still read their own tasks' variables, ask for anybody's session and group, and list the names of the host's sockets.

- The parent of a process whose `SLURM_TASK_PID` is its own id is a `slurmstepd`.
- That task is a batch script if it has no step number, if its command is the job's `slurm_script`, or if the host has the socket of the job's batch step and none of the numbered one.
- After `env -i` the variables are gone. The parent then counts if the task shares its session, that session has no leader, and the host has a step's socket. A login, cron and systemd give each child its own session. In doubt the program is refused, with the cure.

| Rejected, by reading | Why |
|---|---|
| `step_N` in `/proc/self/cgroup` | absent with `proctrack/pgid` and `linuxproc`, so our tests could not run it |
| the peer of an inherited socket | there is none under `--mpi=pmix` or `none` |
| calling each step's socket for its owner's id | exact, but every program that runs alone would call other users' daemons |
| refusing whatever has a hidden parent | that is every login shell |

One trap: a task is itself hidden until its prolog has ended, so a count of the visible ones would fail a sound job. Before a rank is called lost, the ids after `slurmstepd`'s are searched for a hidden member of its session.

**What is left.** With `hidepid`, `mpiexec sudo -u other ./program` hides the launcher altogether. `srun --pty env -i` gives its task a session of its own. Only Slurm 22.05 was run.

## Other calls

We searched the source for socket options, limits, scheduling, tracing and reads of other processes' `/proc`. `SO_BINDTODEVICE` before Linux 5.7, `ptrace`, `process_vm_readv`, `F_SETPIPE_SZ` and `sched_setattr` can be refused, and the code goes on without each.

## The tests

Running the launcher's tests twice would not fit into CI. So the release build's jobs are a user's, and the sanitized builds' stay root's. The test itself stays root, for its networks and faults.

- Dropping only the capabilities would not do: Slurm and sshd give them back.
- Each test has its own user id, since the kernel limits one user's pipes and inotify instances, and 48 tests run at once.
- The checkout or Python may lie in a folder that only root can enter. In the test's own mount namespace, such a folder is covered by an open one with the same entries.
