# A full heap could hang `MPI_Comm_create_group`

**Found by.** A tester who tried to break the fix of [full-heap-ruins-a-communicator](full-heap-ruins-a-communicator.md).

**How it showed.** One rank of three had a full heap under `RLIMIT_DATA`. Its `MPI_Comm_create_group` returned `MPI_ERR_NO_MEM` and the others' succeeded,
so its second attempt waited for ever. `1c29f27` does the same.

**Cause.** Only constructors that are collective over a communicator freed the spare block.

**Fix.** `MPI_Comm_create_group` and `MPI_Intercomm_create_from_groups` free it too.

**Test.** `test_none_is_refused_for_a_full_heap` in `mpi.CollectivesWithoutMemory`.

**Cost.** None.

**Review.** The reproduction and the test pass. With one rank's heap full, `MPI_Comm_create_group` succeeded on 3 and 8 ranks and on three machines, as the first collective or a later one.
`MPI_Intercomm_create` succeeded too, but for a rank that was alone in its group, which was refused and succeeded at its second attempt. `MPI_Intercomm_create_from_groups` was tried only by the test.
