# Starting under a PMIx launcher

**Problem.** Open MPI's `mpirun` serves only PMIx, and many sites make it the default of `srun`. Sluice refused to
start under both. Its start under other launchers rests on a property of PMI-1: the connection is a plain socket, so a
machine's first rank can lend it to the agent, which then publishes its addresses in that rank's name. A PMIx connection
lives inside libpmix, with its threads and its shared memory, and cannot be lent.

**Options.** Only the last was built, so there are no measurements of the others.

1. Let the ranks speak PMIx, and have the first rank relay the agent's requests. That needs a second implementation of
   the client, a protocol for the relay, and a second way to watch for stopped processes during a wait.
2. Translate PMI-1 into PMIx on a thread in the rank. The start then stays as it is. But libpmix, libevent and hwloc
   remain in the program for the whole job, where they may clash with its own copies, and the thread dies with its rank.
3. Translate in a process of its own for each rank. The library gains no dependency, and nothing of PMIx is left
   after `MPI_Init`. When a rank dies in `MPI_Init`, its bridge sees the socket close and aborts the job, even if a wrapper
   script lives on. The price is one short-lived process for each rank.

**What did not translate.**

- PMI-1 has one set of keys for the job, and PMIx one for each rank. Every caller knows who has put the key that it
  wants, so `get` now names that rank.
- We found the launcher's process as the other end of the socket, which is now the bridge. So a rank looks for its
  nearest ancestor that does not have its own `PMIX_NAMESPACE` and `PMIX_RANK`.
- The bridge does not ask PMIx where the ranks are. They tell each other their hosts, as they already did when a PMI-1
  launcher could not say. That costs two more fences, and depends on nothing that launchers do differently.
- `sluice run` [poses as a PMIx launcher](launcher-other-mpi.md). Its ranks look for its own variables first, and
  Sluice's library never calls a namespace that begins with `sluice-`, so it cannot fall into its own trap.

**What failed.** The first tests under `srun --mpi=pmix` hung before any rank had started. The test's three Slurm
nodes are one host, and Slurm's plug-in makes a folder in `TmpFS` whose name is the same on all of them. Each node now
has a `TmpFS` of its own.

**Not tested:** Open MPI 5, any PMIx but 4.2.2, real machines, and the time that a large job takes to start.
