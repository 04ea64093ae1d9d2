# The default error handler aborted a rank that had no memory

**Found by.** A tester who tried to break the fix of [skipped-collective-taken-for-retry](skipped-collective-taken-for-retry.md).

**How it showed.** A call that failed with a full heap ended its rank with `std::terminate` and SIGABRT, and no line named the error.

**Cause.** The handler allocated for the text of its line.

**Fix.** If that fails, it prints the error's class alone and exits with 1. The launcher names the rank.

**Test.** `test_the_default_handler_needs_no_memory` in `mpi.CollectivesWithoutMemory`.

**Cost.** None.

**Review.** The reproduction passes. With a really full heap, a refused `MPI_Comm_create_group` printed the short line too, and the job ended with 1. The rest was only read.
