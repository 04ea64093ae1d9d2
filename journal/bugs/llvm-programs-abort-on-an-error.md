# A program that uses LLVM's C++ library aborted at its first MPI error

**Found by.** A tester who tried to break the fix of [programs-operator-new-on-our-threads](programs-operator-new-on-our-threads.md).

**How it showed.** A program was linked with libc++, and opened a file that did not exist. It died of SIGABRT, with "uncaught exception of type sluice::mpi::Error". It gets its error code at `1c29f27` and under MPICH.

**Cause.** In such a program libc++abi handles all exceptions, ours too. The hidden copy of libstdc++ included the classes that describe types, and libc++abi can match a type only by its own.

**Fix.** Those classes, `dynamic_cast` and the exceptions that the language itself throws are shared again (`cmake/private_cxx_library.cmake`). Throwing and catching do not call `operator new`.

**Test.** `test_a_program_that_uses_llvms_cxx_library_gets_its_errors` in `mpi.ProgramsAllocator`. It is skipped without libc++abi, but the test of the imports beside it is not.

**Cost.** None.
