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
