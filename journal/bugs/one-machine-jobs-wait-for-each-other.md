# In salloc's shell, jobs of one machine no longer ran side by side

**Found by.** A tester who tried to break the fix of [salloc-one-node-runs-on-login-host](salloc-one-node-runs-on-login-host.md), which brought it.

**How it showed.** After `salloc -N1`, two jobs that each waited for a file of the other's never ended.

**Cause.** Each became a step that took the whole node for itself.

**Fix.** A job of one machine shares its node with other steps, as it does when a batch script starts it.

**Test.** `test_jobs_of_one_machine_may_wait_for_each_other` in `tests/launch/under_slurm/test_slurm_input.py`.

**Cost.** Slurm may put several such jobs on one node while another is idle.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. Beyond that the change was only read. No cluster that accounts for memory was tried.
