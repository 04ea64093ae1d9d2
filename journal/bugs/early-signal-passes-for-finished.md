# Under another launcher, a job that was stopped while it was loading passed for finished

**Found by.** An independent tester of the operator's tools.

**How it showed.** SIGTERM came between `MPI_Init` and the restore. The program did one step and exited with 0, and its checkpoint was deleted.

**Cause.** The library had not yet caught the signal, and took the lack of one for proof.

**Fix.** [Such a job never counts as finished by itself.](hosted-early-stop-passes-for-finished.md)

**Test.** `tests/launch/checkpoints/test_deletion.py`, `OtherLaunchers`, in which even a run with no signal keeps its copies.
