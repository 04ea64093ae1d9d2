# A commit succeeded while results were on their way in a nonblocking collective

**Found by.** An independent tester of the changes to the commit.

**How it showed.** Each step began an `MPI_Ireduce` for which the next waited. After a restart the job had 1,196 of 1,200 results, and exited with 0.

**Cause.** [The count of messages](results-in-flight-are-lost-at-a-restart.md) had only sends and receives.

**Fix.** A collective whose end the program has not seen counts as unreceived. `sluice_checkpoint_begin` completes all one-sided operations.

**Test.** `test_open_collectives_fail_a_commit_and_windows_are_saved_whole` in `tests/launch/checkpoints/test_commits.py`.
