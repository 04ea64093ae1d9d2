# With `LD_AUDIT`, a program that used a library's thread-local array still could not be loaded

**Found by.** A tester who tried to break the fix of [recipe-breaks-large-static-tls](recipe-breaks-large-static-tls.md).

**How it showed.** A Fortran program used a `threadprivate` array of 40 KB from a module in a shared library. Under the recipe for other launchers it failed with
"cannot allocate memory in static TLS block". So did a C program with an `extern __thread` array. Both ran without `LD_AUDIT`.

**Cause.** The auditor counted only libraries that ask for room in the static block. But a program's own code reaches a variable only there, and the library that defines it shows no sign of that.

**Fix.** It also counts a library that defines a thread-local variable which the program imports (`redirect/static_tls.cpp`). It does not count every library, since the program's
children inherit the setting and lose that much of each stack. So a variable that only another library reaches in the static block still needs `GLIBC_TUNABLES` set by hand, and the loader's error says which library has it.

**Test.** `test_so_it_does_if_only_the_program_uses_that_storage` and the one after it, in `tests/launch/options/test_other_mpi.py`.

**Cost.** Each command under the recipe reads its own table of dynamic symbols once for each library that has such storage.

**Review.** The test was run, and the auditor still needs only the C library. The rest was only read. A program whose section headers have been removed is not helped, and gets the loader's error.
