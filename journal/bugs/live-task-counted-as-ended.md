# A slow start was ended with "a rank on HOST ended" although none had

**Found by.** A tester who tried to break the fix of [lost-rank-at-hosted-start](lost-rank-at-hosted-start.md).

**How it showed.** In a start that took over 10 s, the job was ended if a task's first thread had called `pthread_exit`. Under `srun --mpi=pmix`
it was also ended if a wrapper had given itself a new title, as Perl's `$0` does.

**Cause.** Waiting ranks count the launcher's living children. A process whose first thread has exited looks like a zombie, and one that `/proc`
hides looked dead too. Under PMIx the launcher is the first ancestor that lacks the task's variables, and a new title overwrites those.

**Fix.** The count uses `os::state_of`, which knows both cases. It is made only below a process that is named `slurmstepd` or `hydra_pmi_proxy`.

**Test.** `test_no_living_task_is_taken_for_ended` in `tests/launch/hosted.py`, under all four launchers.

**Cost.** Below such a wrapper, a task that ends before it has loaded the library is noticed only at `SLUICE_JOIN_TIMEOUT`.

**Review.** The reproduction passes, and so does the test under `mpiexec.hydra` and `srun`. The change was read, and no variant was tried.
