# Running on the system's MPICH

**Problem.** To compare the two libraries on one cluster, the same command must start either.

**Design.** The supervisor that starts and ends ranks drives either our agent or a PMI-1 server.
Machines exchange their keys and values in a star around machine 0, over the join's authenticated
connection and under the job's key. Our own links were not used, so that a fault in the runtime cannot
show up in the peer's figures.

**What went wrong.** Under heavy load a test that made rank 2 fail saw rank 1 blamed. MPICH in rank 1
aborted with an error of its own, most likely on finding its peer gone, and that reached machine 0
first. An abort with one of MPICH's error codes now waits [six seconds](bugs/held-exit-loses-the-blame.md) for a better cause; an
`MPI_Abort` with an ordinary code does not wait.
