# An error handler that threw an exception was called twice

**Found by.** A tester of the MPI interface.

**How it showed.** A C++ handler threw its own class from `MPI_Comm_call_errhandler`. It was called again, and the program
caught `MPI_ERR_OTHER`.

**Cause.** The handler ran inside the call's `try`, which takes any `std::exception` for an error of the call. So did one that
an inner call or a file's request had invoked.

**Fix.** The thread remembers the exception that a handler has thrown, and every call lets that one pass.

**Test.** `mpi.throwing_handler`.

**Cost.** The last such exception is kept until the thread's next one.

**Review.** The handler ran once and its exception arrived, from a send, a broadcast, `MPI_Waitall`, four threads at once, and
independent, collective and nonblocking writes. After an exception from a file's request the handle is still valid, and a second
wait calls the handler again.
