# With the system's library folder named, `mpifort` linked MPICH's library

**Found by.** A tester who tried to break the fix of [fortran-lm-turns-off-the-check](fortran-lm-turns-off-the-check.md).

**How it showed.** With MPICH installed, `mpifort -L/usr/lib/x86_64-linux-gnu` failed with an undefined reference to `MPII_Fortran_pack`. Meson passes that option by
itself in a project that mixes C and Fortran. `1c29f27` links.

**Cause.** The wrappers put their `-L` after the user's, so `-lmpichfort` found MPICH's library, which lacks our packing.

**Fix.** Every wrapper puts its `-L` first, as it does its `-I`.

**Test.** `languages.fortran.Sections.a_link_that_names_the_folder_of_mpichs_libraries`.

**Cost.** None.

**Review.** The reproduction and the test pass, and MPICH's folder did no harm with any of four linkers. Our folder now hides any library of the same name in the user's folders,
but once installed it holds only Sluice's own files, whatever the prefix. Nothing was found. Meson was not run.
