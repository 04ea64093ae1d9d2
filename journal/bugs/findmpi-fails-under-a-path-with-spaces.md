# CMake's FindMPI did not understand a Sluice whose path has spaces

**Found by.** A tester who tried to break the fix of [fortran-edited-copy-finds-other-files](fortran-edited-copy-finds-other-files.md).

**How it showed.** `find_package(MPI)` failed for Fortran. At `1c29f27` it had taken the files of the system's MPICH.

**Cause.** The wrappers printed `"-I/a b/include"`, and FindMPI knows only `-I"/a b/include"`.

**Fix.** The quotes follow `-I`, `-L` and `-Wl,`. That still lost `-B`, and with it [what `mpifort` does about gfortran](../../docs/fortran.md#gfortrans-traps), without
an error. FindMPI keeps an option with spaces only in the form `-f"..."`, quotes and all, and splits it at semicolons. So `-B` is the middle item of such a list. The two outer items have the
quotes, and are given to `-L` as names of folders, which a compilation ignores.

**Test.** `findmpi_under_a_path_with_spaces` and `such_a_build_is_mended_too` in `languages.fortran.Sections`.

**Cost.** Under such a path, compile commands have two odd `-L` options.

**What failed on the way.** Nothing.

**Review.** A tester read the change of the quotes and ran its tests, but tried no other path. The fix for `-B` came later. Another tester ran its tests, and built a project whose own path has a space against a Sluice whose path has none. Its sections of pointers were mended, with Ninja and with make.
