# Some programs behave otherwise than on MPICH

**Found by.** The developers, who had written it down as a limit.

**How it showed.** Spawning, sessions and partitioned messages fail, some mistakes that MPICH accepts are errors, and parallel edges and resized struct members can give other results than there.

**Why it is no bug.** The promise is MPI 4.1 with MPICH's binary interface, less [the listed parts](../../docs/mpi.md#not-supported), which fail by name. The mistakes are calls that the standard
forbids, and they get an error. In the two cases where a legal program gets another result, ours is the standard's: see
[the order of parallel edges](../neighbourhoods-and-sides.md#why-our-tests-fail-on-other-libraries), on which Open MPI agrees with us, and [the extent](resized-member-extent.md).

**Test.** `mpi.Interface` and `mpi.errors` cover some of them.

**Review.** A second reader agrees with this argument, and ran nothing for it.
