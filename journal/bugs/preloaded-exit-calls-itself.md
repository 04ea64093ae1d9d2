# A preloaded `_exit` could crash a sound job

**Found by.** A tester who tried to break the fix of [all-ranks-vanish-with-0](all-ranks-vanish-with-0.md).

**How it showed.** Under MPICH's `mpiexec`, a preloaded library had an `_exit` that ended by calling `_Exit`. A program that called `_exit(0)` after `MPI_Finalize` died of SIGSEGV.

**Cause.** One function of ours stood in for both names and called `_exit`. So it and the preloaded one called each other until the stack was full.

**Fix.** Each name has its own, which calls that same name (`rank/hosted/exit_code.cpp`).

**Test.** `test_a_preloaded_library_may_have_its_own_way_to_exit` in `tests/launch/under_mpiexec/test_hydra_ending.py`.

**Cost.** None.

**Review.** Three more preloaded libraries were tried under MPICH's `mpiexec`: an `_Exit` that calls `_exit`, the same with an `_exit` that looks up the next one, and a `quick_exit` and an `_exit` that call `_Exit`. With each, all three ways out gave 0 after `MPI_Finalize`, and `_exit(0)` without it gave 1.
