# `--library system` ran a program from our `mpicc` on Sluice

**Found by.** An independent tester.

**How it showed.** The program printed Sluice's version, so the manual's comparison with MPICH compared Sluice with itself.

**Cause.** The launcher only takes our folder out of `LD_LIBRARY_PATH`, and the program's `RUNPATH` leads there anyway.

**Fix.** `MPI_Init` fails if `SLUICE_LIBRARY` is `system`, under any launcher, and names the cure. The launcher does not add MPICH's folder itself: that is often `/usr/lib`, which would then beat the `RUNPATH` of all the user's other libraries.

**Test.** `test_a_program_that_loads_ours_anyway_is_refused` in `tests/launch/options/test_system_library.py`.
