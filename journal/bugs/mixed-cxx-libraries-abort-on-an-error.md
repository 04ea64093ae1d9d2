# With a mixture of C++ libraries, the error after a handler's exception aborted the rank

**Found by.** A tester who tried to break the fix of [llvm-programs-leak-handlers-exceptions](llvm-programs-leak-handlers-exceptions.md).

**How it showed.** A program had libc++ or libc++abi before libstdc++, but not both. Once its error handler had thrown, the thread's next MPI error ended in "uncaught exception of type sluice::mpi::Error". It works at `1c29f27`.

**Cause.** In such a program one library throws and the other answers `std::current_exception()`, always with null. So each exception of ours equalled the handler's last, and was passed on to the program.

**Fix.** The types must be equal too (`mpi/objects/error/error_handler.cpp`). The library that throws is the one that tells them.

**Test.** `test_its_handler_may_throw_if_only_a_part_of_llvms_cxx_library_comes_before_gccs` in `mpi.ProgramsAllocator`.

**Cost.** None. In such a program the type alone decides. So if its handler has last thrown a plain `std::bad_alloc`, say, it gets a later one of ours as an exception, and not as an error code.

**What failed on the way.** Nothing.

**Review.** The test passes; its suite does not run under a sanitizer. A program was linked in eight ways, with libc++, libc++abi and libstdc++ in several orders and with a static libstdc++. On five threads its handler threw five types in turn, also through a
reduction's function. Each exception reached the program, and each later error came as a code, even inside a `catch`. The case under Cost was not tried.
