# Showing an error once when every rank has it

**Problem.** A job's failure was announced once, but each rank that stopped on an MPI error printed that error itself. Twelve
ranks with one bad argument gave twelve equal lines, and a thousand would bury the one rank whose error differs. The demo's
sixteen equal lines were its own: each rank printed the file error that it had been returned.

**Options.**

1. Put the error into the job-fatal line, and let ranks print nothing. Only the first cause stands, so a second, different
   error would be lost. That line also holds only 400 bytes.
2. Let the agent print what its ranks report. A rank has no agent before `MPI_Init` and after `MPI_Finalize`, where all ranks
   err alike most often. Under another launcher the agent may be killed before it prints.
3. Let the ranks of a machine agree through their shared memory. `--local-nodes 512` would still give 512 lines.
4. Drop repeats where the ranks' output is forwarded. This covers every stage and all local nodes, and cannot lose the
   first copy. But another launcher does its own forwarding.

**Chosen.** Option 4 under `sluice run`, and option 3 under another launcher. There a rank that keeps silent waits until the line
has been printed, because its exit may make the launcher kill the rank that was to print. We did not go on to one line for all
machines: a machine would have to trust that another gets to speak before the launcher ends the job.

| Ranks with the same error | Before | Now |
|---|---|---|
| 12 under `sluice run` | 12 lines | 1; with `--join`, 1 from each `sluice run` |
| 4 on two machines, under MPICH's `mpiexec` or `srun` | 4 | 2 |
| 8 of the imaging example, which cannot open its file | 8 | 1 |

The example's ranks now agree by a reduction on who reports. The library does not touch a program's own lines.

**Found on the way.** When all ranks call `MPI_Abort` under another launcher, only the agent prints, and Slurm with cgroups
kills it when the last rank has exited. With the agent held up and then killed in that way, the job printed no line at all.
The last rank of a machine to abort now stays until the agent has failed its ranks, and speaks itself after 5 s. The
others do not wait, because Open MPI's `mpirun` exits with the code of the first rank that ends.

## A bad option under another launcher

One run of `make test` in six named a bad `SLUICE_POOL` twice under Open MPI's `mpirun`. Every machine's agent finds that mistake. Machine 0
said so and asked the launcher to end the job, and the others were to say so too if they were still alive 2 s later. They are if the launcher is slow
to kill them, or if machine 0 starts later than they do, which a test now forces under MPICH's `mpiexec`. A longer wait would only have made that rarer. Now they first wait at the launcher's barrier, which machine 0
reaches only if its own options are good. Other failures of the start still take turns by time.
