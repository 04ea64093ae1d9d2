# A file's new thread ends a rank whose heap is full

**Found by.** An independent tester of the core, who filled one rank's heap under `RLIMIT_DATA`. `bed7af62` has it too.

**How it shows.** The rank exits with 127 and glibc's "cannot allocate memory for thread-local data", where a nonblocking file call should give `MPI_ERR_NO_MEM`. The job fails, and no data is wrong.

**Cause.** Under `LD_AUDIT` or `dlopen`, a new thread gets the library's thread-local variables from `malloc`, and glibc ends the process if that fails.

**Still open.** No fix was built. glibc has no call that fetches those variables and may fail. The thread could first try an allocation of its own, but would have to guess their size and the program's allocator.

**Test.** Expected to fail: `test_a_files_new_thread_returns_an_error` in `mpi.FirstCalls`.
