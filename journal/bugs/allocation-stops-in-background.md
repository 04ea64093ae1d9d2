# In a Slurm allocation, a job in the background of a terminal was stopped

**Found by.** A tester who tried to break the fix of
[allocation-sigterm-kills-checkpoint](allocation-sigterm-kills-checkpoint.md).

**How it showed.** In salloc's shell, `sluice run ... &` was stopped at once and passed on no output, although its program
read nothing. Before that fix it ran to its end.

**Cause.** srun's parent reads the terminal on rank 0's behalf, which raises SIGTTIN in the background.

**Fix.** The reading thread blocks that signal, and tries again every 250 ms.

**Test.** `test_a_job_in_the_background_of_a_terminal_runs_to_its_end` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** None.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. The change was read,
and no variant was tried.
