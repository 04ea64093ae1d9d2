# A Fortran program with an RPATH kept MPICH's Fortran library

**Found by.** A tester who tried to break the fix of [rpath-runs-on-mpich](rpath-runs-on-mpich.md).

**How it showed.** Under the recipe for other launchers, `MPI_Allreduce` of the row `a(2,:)` gave other elements, and `MPI_Waitany` an index
that was too low. The job exited with 0.

**Cause.** `libsluice-redirect.so` replaced only the C library, so MPICH's Fortran layer ran on top of ours. Outside Debian that layer is
called `libmpifort.so.12`, and Sluice had nothing of that name.

**Fix.** Both names are redirected, and the second is also a link in Sluice's folder.

**Test.** `test_the_recipe_replaces_the_fortran_library_under_either_name` in `tests/launch/options/test_other_mpi.py`. It gets the second name by
editing a Debian binary. No program that was built against another distribution's MPICH was tried.

**Cost.** A program that needs a symbol which Debian's MPICH 4.0 lacks, as one from another Fortran compiler may, now fails with the loader's error.

**Review.** The reproduction and the test pass. The reviewer had no binary of another distribution's MPICH either.
