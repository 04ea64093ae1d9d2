# mpifort did not inspect sources that it did not know by their names

**Found by.** A tester who tried to break the fix of
[fortran-implicit-interface-loses-section](fortran-implicit-interface-loses-section.md).

**How it showed.** A nonblocking receive into a face lost its message in silence if the source was named in a response file, came
on standard input, or had its language from `-x`.

**Cause.** The wrapper looked only for Fortran's suffixes among its arguments.

**Fix.** The inspection now runs in place of the compiler proper, and so sees every source that the compiler's driver finds. Standard
input and other pipes are kept in a temporary file, so that they can be read twice.

**Test.** `sources_are_inspected_however_they_are_named` and `a_source_that_can_be_read_only_once_is_still_compiled` in
`languages.fortran.Sections`. The second guards the fix, and passes without it.

**Cost.** None of its own.

**Review.** This is of an earlier fix, in the wrapper. The reproduction and the tests pass. Parallel builds of submodules by CMake worked with Make and with Ninja, and a
second build compiled nothing. The handling of pipes was only read. Nothing was found.
