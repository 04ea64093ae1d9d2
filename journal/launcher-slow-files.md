# Keeping the agent away from slow files

**Problem.** An agent that is silent for 10.9 s has failed. But the agent also started its ranks, with
`vfork`, which suspends the parent until the child's `exec` has opened the program. When 512 machines load one
executable from one file server, that can take longer than the limit, and a healthy job was killed before it
had begun. The test holds a lease on the executable, which makes every `exec` of it wait.

**Options.**

1. `vfork` from a helper thread. The ranks would then be that thread's children, and the kernel's list of
   children, which we use to leave nothing behind, is kept for each thread.
2. `clone` with shared memory but without waiting. It copies no page tables, but the child shares `errno` with
   the running parent, and the sanitizers do not understand it. We did not build it.
3. Plain `fork`, which we chose. A failed `exec` leaves its `errno` in shared memory, and the agent reads it
   when it collects the child.

`fork` costs a little. These are the medians of three runs of a job that only starts, passes a barrier and ends,
on 32 cores at a load of about 5:

| | `vfork` | `fork` |
|---|---|---|
| 32 ranks | 20 ms | 27 ms |
| 3,001 ranks on one machine | 0.96 s | 1.11 s |
| 4,096 ranks as 512 local nodes | 0.90 s | 1.10 s |

**The same mistake elsewhere.** We went through every call of the agent that can touch a file.

- Under Slurm or MPICH's `mpiexec` the agent wrote the report itself, while the ranks waited in `MPI_Finalize` and
  watched its heartbeat. A slow disk thus failed a job whose work was done.
- That agent also printed its own lines. With standard error blocked, it never told the survivors of a crash.
- Machine 1 looks at the report's date after the join, when its neighbours are already waiting for it.
- The hosted agent read the program's name from `/proc/PID/cmdline`, which takes that process's memory lock.

The first three now run on other threads, and the name comes through the environment. `sluice run` writes its
report only when the other machines no longer need it, and already printed from another thread. The metrics
and `sluice status` use nonblocking sockets.

**What remains.** The agent's own code is paged in from its executable. If that lies on a file server that
hangs, and the kernel has dropped the pages, the agent waits.
