# Under another launcher, a job that failed after `exit(0)` passed for finished

**Found by.** An independent tester of the operator's tools.

**How it showed.** A wrapper's next command failed, or an exit handler crashed. The launcher exited with an error, and the checkpoint was deleted.

**Cause.** The library's own exit handler took the code that it saw for the job's.

**Fix.** [Such a job never counts as finished by itself.](hosted-early-stop-passes-for-finished.md)

**Test.** `tests/launch/checkpoints/test_deletion.py`, `OtherLaunchers`, in which even a run that succeeds keeps its copies.
