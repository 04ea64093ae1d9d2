# `MPI_T_init_thread` aborted a rank whose heap was full

**Found by.** An independent tester of [the like fix for files](full-heap-hangs-a-new-window.md). `bed7af62` has it too.

**How it showed.** SIGABRT, after an uncaught `std::bad_alloc`.

**Cause.** The tool interface works outside MPI's error handlers, and so outside the `try` of the other calls.

**Fix.** Its calls return `MPI_T_ERR_MEMORY`. `MPI_T_pvar_session_create` had the same mistake.

**Test.** `test_the_tool_interface_returns_an_error` in `mpi.FirstCalls`.

**Cost.** None.
