# A program for Open MPI read other numbers from its file, if a datatype had unaligned displacements

**Found by.** An independent tester of the clients.

**How it showed.** An `hvector` of two doubles 12 bytes apart had the extent 20, where Open MPI and the standard give 24. The job exited with 0.

**Cause.** Only structs were padded to their alignment, as in MPICH.

**Fix.** Every type is padded if the program has come through one of the two layers. MPICH's interface keeps MPICH's answer, on which its programs may count; the manual says so.

**Test.** `test_every_datatype_is_padded_to_its_alignment` in `tests/mpi/test_other_interfaces.py`.
