# With LLVM's C++ library, an exception from an error handler was never freed

**Found by.** A tester who tried to break the fix of [programs-operator-new-on-our-threads](programs-operator-new-on-our-threads.md).

**How it showed.** A program was linked with libc++, and its error handler threw 200,000 exceptions, which it caught. The rank grew to 93 MiB, where it stays at 7 at `1c29f27` or with libstdc++. No result was wrong.

**Cause.** The library kept a thread's last such exception in a `std::exception_ptr`, to tell it from its own. In such a program libc++ took the reference, and libstdc++ gave it back, to a count that lies elsewhere.

**Fix.** A `std::nested_exception` holds it (`mpi/objects/error/error_handler.cpp`). Both libraries have that class's destructor under one name, as they have `std::current_exception`. So whichever comes first takes the reference and gives it back.

**Test.** `test_its_handlers_exceptions_are_freed_with_llvms_cxx_library` in `mpi.ProgramsAllocator`.

**Cost.** None.

**What failed on the way.** Two ways were rejected unbuilt. Keeping only the address would take a later exception of ours at that address for the program's. Calling libc++'s destructor by its own name would corrupt the heap
of a program that has both libraries in the other order.

**Review.** The reproduction passes. On three threads a handler threw over 180,000 exceptions, some through a reduction's function, and some whose destructors made MPI fail again. Only each thread's last one stayed alive, with libc++ before or after libstdc++,
without PIE, with a static libstdc++ and with ASan. The program was compiled by GCC, since libc++'s headers were not at hand. With only a part of libc++ first, it [aborted](mixed-cxx-libraries-abort-on-an-error.md), as it did before this fix.
