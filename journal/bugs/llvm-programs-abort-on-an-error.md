# A program that uses LLVM's C++ library aborted at its first MPI error

**Found by.** A tester who tried to break the fix of [programs-operator-new-on-our-threads](programs-operator-new-on-our-threads.md).

**How it showed.** A program was linked with libc++, and opened a file that did not exist. It died of SIGABRT, with "uncaught exception of type sluice::mpi::Error". It gets its error code at `1c29f27` and under MPICH.

**Cause.** In such a program libc++abi handles all exceptions, ours too. The hidden copy of libstdc++ included the classes that describe types, and libc++abi can match a type only by its own.

**Fix.** Those classes, `dynamic_cast` and the exceptions that the language itself throws are shared again (`cmake/private_cxx_library.cmake`). Throwing and catching do not call `operator new`.

**Test.** `test_a_program_that_uses_llvms_cxx_library_gets_its_errors` in `mpi.ProgramsAllocator`. It is skipped without libc++abi, but the test of the imports beside it is not.

**Cost.** None.

**Review.** The reproduction passes. One program got errors back, also while it unwound, and caught four kinds of exception from the handlers of a communicator and a file, on two threads and with a locale of its own. It passed when built by Clang with
libc++'s headers, with that library before ours, after it or static, and by GCC with a shared or static libstdc++, with ASan, and against MPICH. valgrind found no bad access. With `--leak-check=full` it calls each thread's last exception from a handler,
which we keep on purpose, possibly lost. Python passed with ctypes, and with mpi4py after either C++ library had been loaded globally. The reproductions that run short of memory do so by resource limits, which the hidden copy obeys: three of them
printed the same with a library that was linked without it. `mpi.ProgramsAllocator` does not run under a sanitizer. `mpi.throwing_handler` passes under TSan.
