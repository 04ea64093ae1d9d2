# A program for Open MPI fails after it has opened `libmpi.so` by that name

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Plugins and Python modules for Open MPI often call dlopen("libmpi.so", RTLD_GLOBAL) before MPI_Init, as Open MPI's
manual has long advised. Under Sluice the first call with a handle then ends the job with MPI_ERR_COMM, in every run.
Debian's mpi4py does the same after ctypes.CDLL("libmpi.so", RTLD_GLOBAL). Both work on Open MPI, and both work on
Sluice with the name libmpi.so.40.

**Promise.** A C program for Open MPI runs unchanged.

**Cause.** `sluice run` puts its own folder into LD_LIBRARY_PATH, and there libmpi.so is a link to libmpich. The second
replacement_for() in src/redirect/redirect.cpp judges the first file that it finds, which is that one. So libmpich
enters the global scope before the layer, and gets the program's calls with Open MPI's handles.

**A fix to try.** Pass over our own folder in that search, so that the file which the program would have got decides; and
give the layer if one is already loaded. Fall back to libmpich only if there is neither.

**Test.** Expected to fail: `tests/reproductions/bare-libmpi-breaks-open-mpi-programs`, in `make test-open-bugs`.
