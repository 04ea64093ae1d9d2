# The manual's `sluice finished` deleted the checkpoint of a job that had stopped on a signal

**Found by.** An independent tester of `sluice finished`, in its first version.

**How it showed.** The program saved on SIGUSR1 and exited with 0, so the script's `&&` went on.

**Cause.** The command took the script's word, and the library's doubt was written nowhere.

**Fix.** The library leaves a mark if all ranks reach `MPI_Finalize` without a signal. The command refuses without that.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_job_that_has_stopped_on_a_signal_has_not_finished`.
