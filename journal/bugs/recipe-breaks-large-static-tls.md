# With `LD_AUDIT`, a library with much thread-local storage cannot be loaded

**Found by.** A tester who tried to break the fix of [rpath-runs-on-mpich](rpath-runs-on-mpich.md).

**How it showed.** Under the recipe for other launchers, a program built with ThreadSanitizer failed with "cannot allocate memory in static TLS block". So
did one whose library had 3,000 bytes of such storage. With 1,500 bytes it ran.

**Cause.** With any auditor, glibc 2.36 sizes that block before it has loaded the program's libraries, which must then fit into a small reserve.

**Still open.** The size is fixed before any code of ours runs. `GLIBC_TUNABLES=glibc.rtld.optional_static_tls=N` enlarges it, but no one number suits
all: the block is taken from every thread's stack, so a large one would break programs with small stacks. It is therefore not in the recipe.

**Test.** `test_the_recipe_lets_a_library_have_much_thread_local_storage` in `tests/launch/test_other_mpi.py`, which is expected to fail.
