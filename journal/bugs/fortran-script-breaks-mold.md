# mold refused every Fortran link

**Found by.** A tester who tried to break the fix of [fortran-lm-turns-off-the-check](fortran-lm-turns-off-the-check.md).

**How it showed.** `mpifort -fuse-ld=mold` failed with "unknown linker script token", under mold 1.10. `1c29f27` links.

**Cause.** mold does not know `HIDDEN()`, which `libsluice-packing.a` used.

**Fix.** The script has plain assignments, and the stubs' file marks the two names as hidden. That left links without `-L` for
our folder, as FindMPI's, because mold does not look for the stubs beside the script. So the stubs are now a library of their
own, `libsluice-stubs.a`, which the link names.

**Test.** `languages.fortran.Sections.a_pointer_to_a_component_with_each_linker` and
`languages.layers.Fortran.mold_takes_our_libraries_by_their_paths_as_cmake_gives_them`. Both try mold only where it is
installed, and CI does not install it. By hand, they passed with mold 1.10, and a project that uses FindMPI was built with it
and ran.

**Cost.** The two stubs stay in a program that never calls them. A link line with `-lsluice-packing` now needs `-lsluice-stubs` too.

**What failed on the way.** With `--gc-sections`, mold dropped the stubs and the program crashed. They are now marked to be retained.

**Review.** This was of the first part of the fix. The reproduction passes, and so does the test with mold installed. A pointer to a component was sent rightly with GNU ld, gold, lld and mold: with a static `libgfortran`, with `-rdynamic`,
with `--gc-sections` and `--as-needed`, from a shared library, and with `-flto` except under lld, which cannot link GCC's objects of that kind. No program exported the two names.
Nothing was found. FindMPI was not tried.

The second part was only read, since mold was not installed. The tests with the other linkers pass.
