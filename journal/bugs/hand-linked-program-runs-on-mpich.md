# A program that was linked by hand can run on MPICH

**Found by.** A review of [the fix for our wrappers](mpicc-program-runs-on-mpich.md).

**How it shows.** `cc a.c -L LIBDIR -lmpich` lacks `-lsluice-check`. With MPICH's folder in `LD_LIBRARY_PATH`, and under another launcher, the program runs on MPICH without a word. Under Open MPI's `mpirun` its ranks are then separate jobs.

**Cause.** No code of Sluice's is in that process. The program is the same as one that was built for MPICH.

**Still open.** We tried two ways to get the check into the link, on a copy of the library's folder:

| Attempt | What happened |
|---|---|
| `libmpich.so` as a linker script that adds the check | `-lmpich` then refused MPICH. But `dlopen("libmpich.so")` failed, and `LD_PRELOAD=LIBDIR/libmpich.so` was ignored, so **a program that had run on Sluice ran on MPICH**. `-lmpi` stayed unchecked, and that name is the one that Python and Julia open |
| a symbol version that only our library has | the loader only warns of a library that has no versions, and the program ran on MPICH and exited with 0 |

A constructor in `mpi.h` was only thought through. It would be in every object file, and would miss Fortran.

**Test.** Expected to fail: `test_what_was_linked_by_hand_refuses_mpich` in `tests/packaging/test_packaging.py`.
