# mold refused every Fortran link

**Found by.** A tester who tried to break the fix of [fortran-lm-turns-off-the-check](fortran-lm-turns-off-the-check.md).

**How it showed.** `mpifort -fuse-ld=mold` failed with "unknown linker script token", under mold 1.10. `1c29f27` links.

**Cause.** mold does not know `HIDDEN()`, which `libsluice-packing.a` used.

**Fix.** The script has plain assignments, and the stubs' file marks the two names as hidden.

**Still open** for a link without `-L` for our folder, as FindMPI's. mold does not look for the stubs beside the script, and a script that can be moved cannot name
their path. The link fails, and FindMPI says that it found no MPI. With our `lib` folder in `LIBRARY_PATH`, it works.

**Test.** `languages.fortran.Sections.a_pointer_to_a_component_with_each_linker`. The open case is in
`languages.layers.Fortran.mold_takes_our_libraries_by_their_paths_as_cmake_gives_them`, which is expected to fail. Both try mold only where it is installed, and CI does not install it.

**Cost.** The two stubs stay in a program that never calls them.

**What failed on the way.** With `--gc-sections`, mold dropped the stubs and the program crashed. They are now marked to be retained.

**Review.** The reproduction passes, and so does the test with mold installed. A pointer to a component was sent rightly with GNU ld, gold, lld and mold: with a static `libgfortran`, with `-rdynamic`,
with `--gc-sections` and `--as-needed`, from a shared library, and with `-flto` except under lld, which cannot link GCC's objects of that kind. No program exported the two names.
Nothing was found. FindMPI was not tried.
