# If the shared folder hung, a job that had finished never exited

**Found by.** An independent tester of the operator's tools.

**How it showed.** The ranks gave up on the folder and exited with 0. `sluice run` then hung, and no signal ended it.

**Cause.** It wrote the mark of a finished job on its own thread.

**Fix.** It removes the local copies first, and writes the mark from a thread on which it gives up after 15 s.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_finished_job_exits_while_its_shared_folder_hangs`.
