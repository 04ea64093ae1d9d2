# After `sluice finished`, a copy on a host of an earlier run was resumed by the next job

**Found by.** An independent tester of `sluice finished`, in its first version.

**How it showed.** That job had the finished one's result, or was refused because the copy was not whole.

**Cause.** Unlike `sluice run`, the command left no mark of a finished job.

**Fix.** It leaves one if the job had resumed or started afresh.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_copy_on_a_host_of_an_earlier_run_is_finished_too`.
