# A full heap could hang `MPI_Comm_create_group`

**Found by.** A tester who tried to break the fix of [full-heap-ruins-a-communicator](full-heap-ruins-a-communicator.md).

**How it showed.** One rank of three had a full heap under `RLIMIT_DATA`. Its `MPI_Comm_create_group` returned `MPI_ERR_NO_MEM` and the others' succeeded,
so its second attempt waited for ever. `1c29f27` does the same.

**Cause.** Only constructors that are collective over a communicator freed the spare block.

**Fix.** `MPI_Comm_create_group` and `MPI_Intercomm_create_from_groups` free it too.

**Test.** `test_none_is_refused_for_a_full_heap` in `mpi.CollectivesWithoutMemory`.

**Cost.** None.
