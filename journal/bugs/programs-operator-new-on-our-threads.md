# The library called the program's `operator new` from its own threads, and before `main`

**Found by.** A tester of the clients, on the running system.

**How it showed.** A C++ program of one thread replaced `operator new` with free lists that had no lock. Its heap was corrupted within two seconds of a
pending `MPI_Iallreduce` or an overflowing pool. If its allocator had a constructor, it crashed before `main`. It ran under MPICH.

**Cause.** Both libraries imported `operator new` and `delete`, and so does the shared libstdc++ whose code they ran. A program's definitions take those over.

**Fix.** Each library has a hidden copy of the parts of libstdc++ that it uses, with the operators, which call `malloc` (`cmake/private_cxx_library.cmake`).
Only the handling of exceptions is still shared, so that a program's error handler can throw through our frames. A build with a sanitizer is left as it was,
since the sanitizer replaces the operators for the whole process. A program's own `malloc` is [still called](programs-malloc-on-our-threads.md).

**Test.** `mpi.ProgramsAllocator`, whose program counts its operators' calls, also when built against MPICH. It also lists what the libraries import.

**Cost.** The two libraries have 1.1 MB and 0.8 MB more code, and building them needs `libstdc++.a`. A program's `new_handler` and its global C++ locale no
longer reach the library.

**What failed on the way.** Named as an ordinary library, the copy came before our own archives in the link, and some functions still came from the shared one.
The test of imports showed that. A whole static libstdc++ was not tried: it would keep a second record of caught exceptions, and would give `free` an exception
that the program had thrown from its emergency pool.

**Review.** The reproduction passes. A program got three errors back and caught its handler's exception, when it was built with a static libstdc++, with the old string ABI, and with ASan.
Built with libc++, it [aborted](llvm-programs-abort-on-an-error.md). `e2e.requests` and `mpi.throwing_handler` pass under ASan, where the library is linked as before.
