# Running under srun and MPICH's mpiexec

## The problem
Started by either, a program silently became N jobs of one rank. Sluice's start-up assumed that the agent
is the ranks' parent: it hands them memory by inheritance, sees their exits, and outlives them.

## Choices
- **The agent is our own executable**, run by a machine's first rank. A thread in that rank would die
  with it, and would put libcrypto into every program. The rank lends the agent its PMI socket, so the
  secret never passes through the program, and the join is the one that `--join` uses.
- **Placement is a permuted group.** Groups already map ranks to RankIds through a table, so a cyclic
  job's world is one more such group, and the protocol keeps its consecutive blocks. Uneven blocks are at
  most 64 bands inside JobShape, which has to stay plain bytes for the shared memory.
- **PMI is finalized inside MPI_Init**, so that a rank's exit is not an abort to the launcher and the
  survivors get their errors.
- **One announcer.** All machines share a standard error. Machine 0 speaks, or machine 1 for it.

## A process that stops while the job starts
The others' `MPI_Init` is a pending call, so it is owed an error within 30 s. It got one after 60 s, from the
timeout of PMI's barrier. A shorter timeout would fail jobs whose ranks are only slow to start, and PMI has no
way to ask after a rank. But `/proc` tells stopped from slow, so whoever waits looks at the launcher's other
children. Unchanged counts of context switches prove that two looks saw one stop and not two short ones.
The error now comes after 10.5 s. A watcher started as the library loads would also cover a rank that is alone
on its host; we left it out at first, since every helper program that links the library would start one too, and
[added it later](bugs/lost-rank-at-hosted-start.md).

The tests for this found a hang: a rank that stopped inside `MPI_Init`, after calling its agent and before
joining, was watched by nobody. The agent now gives the ranks that it has welcomed 10.9 s to join.

The second audit found that a rank that *died* at that point still took 60 s. The same watch now remembers the ranks
that it has seen, and ends the job 10 s after one is gone; the wait lets the launcher, or the rank's own last line, go first.
Under `mpiexec -disable-auto-cleanup` the audit's kill then gave three lines, each about a rank of another host than the victim's.

## Wrong guesses
- That Hydra leaves a job alone once PMI is finalized. It does for `exit 3`. After a signal it killed
  everything at once, the agent too, since that was in a rank's process group: no line at all. Now the
  agent leaves the group when start-up is over. A shell script showed that Hydra looks for dead children
  only when one of its descriptors is ready, so the agent also holds each rank's output pipes open.
- That `-disable-auto-cleanup` spares all survivors. It spares those on other hosts.
- That PMI_process_mapping can be trusted. With `--distribution=arbitrary`, Slurm 22.05 claimed seven nodes
  for seven ranks on one. The job ran right, with seven agents. Now the ranks tell each other where they
  are if the mapping's count of nodes is not Slurm's own.
- That the PMI socket is what wakes Hydra when a rank dies whose output goes to files. It is in a job of shell
  scripts, but `strace` shows Hydra closing that socket at our `finalize`. It woke for its output pipe: it
  leaves each rank a spare copy, which a redirection does not touch. The agent now holds those copies too.
