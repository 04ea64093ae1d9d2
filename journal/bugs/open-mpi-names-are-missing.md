# Eleven names of Open MPI's headers are missing

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** libmpi.so.40 lacks names that Open MPI's own mpi.h and mpi-ext.h declare. A program that merely mentions one of the
datatypes does not load, and nor does one that is linked with -z now and mentions one of the functions, even if it
never uses them. With lazy binding it dies at the call. That is so in every run.
  Open MPI 4 and 5: MPI_2COMPLEX, MPI_2DOUBLE_COMPLEX, OMPI_Affinity_str.
  Open MPI 5: MPIX_Query_rocm_support, MPIX_C_FLOAT16 and the other short floats, MPIX_Comm_ack_failed,
  MPIX_Comm_iagree, MPIX_Comm_is_revoked, MPI_Session_set_info.
conda-forge's mpi4py 4.1.2 for Open MPI 5 binds weakly, so it loads, but cannot send NumPy's float16 (MPI_ERR_TYPE).

**Promise.** A C program for Open MPI 4 or 5 runs unchanged; and mpi.md, "a program that imports these functions
loads", which names the sessions and the fault tolerance.

**Cause.** src/mpi/interface/abi_constants.txt and src/abi/open_mpi.cpp have no rows for them.

**A fix to try.** Map the short floats to MPIX_C_FLOAT16, answer 0 for ROCm, and export the rest as refused. A test could compare
our exports with the names in Open MPI's headers.

**Test.** Expected to fail: `tests/reproductions/open-mpi-names-are-missing`, in `make test-open-bugs`.
