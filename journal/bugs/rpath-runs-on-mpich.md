# Under another launcher, a program with an RPATH ran on MPICH

**How it showed.** A program that was linked as Spack and conda do it ran on MPICH under `srun` or `mpiexec.mpich`, although the user
had followed our recipe. It exited with 0, and nobody was told that none of the promises held.

**Cause.** The recipe set only `LD_LIBRARY_PATH`, and the loader looks at a program's `RPATH` first.

**Fix.** The recipe also names `libsluice-redirect.so` in `LD_AUDIT`. The loader asks it about each library, and it answers with
Sluice's wherever MPICH's is wanted. A job script that still sets only `LD_LIBRARY_PATH` is as before: no code of ours runs then.

**Test.** `test_the_recipe_for_other_launchers_overrides_an_rpath` in `tests/launch/options/test_other_mpi.py`, which follows the document.

**Cost.** A second variable, and a second copy of the C library in each command that is started with it.

**What failed on the way.** `LD_PRELOAD` was dropped before it was built. It would make every wrapper script look like an MPI program
to those who watch for stopped ranks, and put Sluice ahead of a profiler that the program is linked to.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Programs with OpenMP or
AddressSanitizer run under the recipe. A Fortran program [kept MPICH's Fortran library](rpath-keeps-mpich-fortran.md), and libraries with
much thread-local storage [could not be loaded](recipe-breaks-large-static-tls.md).
