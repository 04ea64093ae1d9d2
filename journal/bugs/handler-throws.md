# An error handler that threw an exception was called twice

**Found by.** A tester of the MPI interface.

**How it showed.** A C++ handler threw its own class from `MPI_Comm_call_errhandler`. It was called again, and the program
caught `MPI_ERR_OTHER`.

**Cause.** The handler ran inside the call's `try`, which takes any `std::exception` for an error of the call. So did one that
an inner call or a file's request had invoked.

**Fix.** The thread remembers the exception that a handler has thrown, and every call lets that one pass.

**Test.** `mpi.throwing_handler`.

**Cost.** The last such exception is kept until the thread's next one.
