# Forwarding the ranks' output

**Problem.** Lines from thousands of ranks must not mix, a reader that stalls must not silence an
agent (ten seconds of that ends the job), and a rank whose agent has died must still be able to print:
that is when its last words matter.

**Options.** Only the third was built; the others were dropped on paper.

1. A thread in each agent. With 1,000 local agents they need a lock across processes, and an agent
   that is stopped while holding it stops everyone's output. Output dies with the agent. And the agent
   holds two pipes for each rank, which every `vfork` then copies and every `exec` closes.
2. One Unix socket shared by all ranks, split by sender with `SO_PASSCRED`. It needs no descriptors for
   each rank, but `/dev/stderr` cannot be opened when it is a socket, and wrapper scripts do that.
3. One process for each `sluice run`, which is sent each rank's pipes over a socket. When it nears the
   hard limit on open files it forks a successor for the further ranks.

Ranks also inherit the reading ends of their own pipes, so killing every Sluice process gives them no
SIGPIPE.

**Figures**, with both limits on open files at 1,024, on 32 cores that other work kept at a load of
about 80: start, `MPI_Init`, a barrier, `MPI_Finalize` and exit took 2.0 s for 4,096 ranks as 1,000
local nodes, and 1.8 s as 512. 3,001 ranks on one node took from 1.4 to 8 s. We suspected the low limit,
but alternating runs showed it to be the load: one agent starts its ranks one after another, and
each `vfork` waits for a core.

**What went wrong.**
- Killing a local agent gave two job-fatal lines: the launcher's, and one from an orphaned rank. Ranks
  now keep quiet when their agent has a launcher above it.
- A rank that printed a line and crashed lost it, though not under MPICH: the C library buffers a pipe
  by the block. The test program had hidden this by setting line buffering itself. `MPI_Init` sets it now.
