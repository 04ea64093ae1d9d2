# CMake's FindMPI did not understand a Sluice whose path has spaces

**Found by.** A tester who tried to break the fix of [fortran-edited-copy-finds-other-files](fortran-edited-copy-finds-other-files.md).

**How it showed.** `find_package(MPI)` failed for Fortran. At `1c29f27` it had taken the files of the system's MPICH.

**Cause.** The wrappers printed `"-I/a b/include"`, and FindMPI knows only `-I"/a b/include"`.

**Fix.** The quotes follow `-I`, `-L` and `-Wl,`.

**Still open** for `-B`, which FindMPI keeps only as part of a word without spaces. So such a build gets none of [what `mpifort` does about gfortran](../../docs/mpi.md#what-mpifort-does-about-gfortran),
unless `mpifort` is CMake's Fortran compiler.

**Test.** `findmpi_under_a_path_with_spaces` in `languages.fortran.Sections`. `such_a_build_is_mended_too` is expected to fail.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** A tester read the change and ran its tests, but tried no other path.
