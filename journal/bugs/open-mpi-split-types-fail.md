# Open MPI's own kinds of split fail

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Open MPI's mpi.h has eleven more kinds for MPI_Comm_split_type, such as OMPI_COMM_TYPE_SOCKET, _NUMA and _HOST, which
programs use under "#ifdef OPEN_MPI". On Sluice ten of them end the job with MPI_ERR_ARG. OMPI_COMM_TYPE_L2CACHE
returns success and MPI_COMM_NULL, since its number is that of our MPI_COMM_TYPE_RESOURCE_GUIDED. On Open MPI 4 and 5
each gives a communicator. That is so in every run.

**Promise.** A C program for Open MPI runs unchanged. mpi.md lists no such exception.

**Cause.** [SplitTypes] in src/mpi/interface/abi_constants.txt has no rows for them, and Numbers::to_native() in
src/abi/codecs.h lets an unknown number pass.

**A fix to try.** _HOST and _BOARD are MPI_COMM_TYPE_SHARED, _CU and _CLUSTER the whole communicator, and for the finer ones give
each rank a communicator of its own, as Open MPI does for ranks that are not bound.

**Test.** Expected to fail: `tests/reproductions/open-mpi-split-types-fail`, in `make test-open-bugs`.
