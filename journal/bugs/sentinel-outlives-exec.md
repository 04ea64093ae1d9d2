# A sentinel took the end of a whole job for a failed start

**Found by.** A tester who tried to break the fix of [lost-rank-at-hosted-start](lost-rank-at-hosted-start.md).

**How it showed.** A program began by running itself again with `execv`. One rank returned 5 after `MPI_Finalize`, within a second of that. The
job printed "exited with code 5 while the job was starting", and under `srun --mpi=pmix` the ranks that were still saving were killed.

**Cause.** The first sentinel saw its socket close, and took any end of the process within 1 s for that of the program that it watched.

**Fix.** It leaves at once if the process still has an executable, which one that is exiting does not.

That left a sentinel which gets no turn between the `execv` and the rank's end. So a second rule needs no timing: an exit code is no failed start if the task has had its job. Under PMI-1 the launcher has then hung up, and
under PMIx the task's claim exists.

**Test.** `test_a_program_that_has_become_another_may_return_any_code` in `tests/launch/hosted.py`, under all four launchers.
`test_a_sentinel_that_misses_an_execv_sees_no_failed_start` is beside it, and failed under `mpiexec` and both forms of `srun` before the second rule.

**Cost.** None.

**Review.** The reproduction and the test pass. The rest was only read: a process whose executable `/proc` does not show is judged as before the fix.
