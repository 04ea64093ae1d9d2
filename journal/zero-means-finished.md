# Exit code 0 means that the job has finished

## The problem

A program answers SIGTERM with a checkpoint and exit code 0. Sluice passed that 0 on if it took the signal for the user's, and [guessed the sender](who-asked-for-the-end.md) from who else had had it.
Each wrong guess was a false success: hosts that shut down in turn, a container's runtime that signals only the front, all machines but the spare.

## The rule

Ranks that were asked to stop have not finished. The job exits with 143, or with 75 for a shutdown, or with a rank's own error. The guess now decides only between those, and on a restart.
`Controller::judge_stop_requests` applies it for every way to launch. The special case for a shutdown of the front's host is gone.

It costs a change for users: a script that took 0 after its own SIGTERM must now accept 143.

## Whether the signal met the ranks

Each agent reports one of three things.

| The agent's signal came | It counts |
|---|---|
| while a rank ran, or the checkpoint library saw one | always |
| within 2 s of the end of ranks that may have handled it | unless only the front had it. Without a front, a rank must have had a handler or a wrapper, or another of our processes the signal |
| later | never, and no grace is counted down |

| Option | Verdict |
|---|---|
| Count every SIGTERM until `sluice run` exits | No. A finished job that meets its time limit while a filter lingers would be run again |
| Wait 2 s after every job on one host too | No. Every `sluice run hostname` would pay. Only a job whose ranks had a handler waits, and one with the checkpoint library usually does not |
| Print it as a job-fatal error | No. That path also gives a slow reader only a second. It is a plain line, and the output is whole |

## Under other launchers

The first guess was that the agents get what the ranks get, as under Slurm. MPICH's `mpiexec` signals only the ranks' process groups, which the agent has left, and a stopped job still gave 0.
So the agent leaves an idle child in that group, and looks at its pending signals in `MPI_Finalize`. A child that forwarded the signal could be too late on a busy host. The first version [failed nested jobs](bugs/witness-fails-the-outer-job.md).
A signal to the ranks' own ids alone is not seen, and [one outside MPI needs more](bugs/hosted-stop-outside-mpi-exits-0.md).
