# Some calls that only Open MPI accepts end the job

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Calls that work on Open MPI end the job on Sluice, in every run. The standard does not promise any of them, but programs that have only
ever run on Open MPI contain them, and mpi.md lists only what MPICH lets pass:
  MPI_MAX, MPI_MIN, MPI_SUM, MPI_PROD and the logical operations on MPI_BYTE (MPI_ERR_OP), as for masks and C++'s bool;
  MPI_Allreduce of one item, and MPI_Scan, from a variable into itself (MPI_ERR_BUFFER);
  MPI_Comm_f2c(0), which is MPI_COMM_WORLD in Open MPI's mpif.h, and so in bindings that copy it (MPI_ERR_COMM). The layer gives
  MPICH's integers, so MPI_Comm_c2f of a new communicator, and every key of an attribute, is also negative, which Open MPI's never are.

**Promise.** A C program for Open MPI runs unchanged. No data is wrong, and the error names the call.

**Cause.** The layer judges nothing, so libmpich's rules hold (src/abi/codecs.h); number_of() and handle_numbered() in
src/abi/arguments.h know the predefined numbers of the standard ABI only.

**A fix to try.** In Open MPI's layer, reduce MPI_BYTE as MPI_UNSIGNED_CHAR, take equal buffers for MPI_IN_PLACE, and add its Fortran numbers.

**Test.** Expected to fail: `tests/reproductions/calls-that-open-mpi-accepts-end-the-job`, in `make test-open-bugs`.
