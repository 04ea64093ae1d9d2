# Under another launcher, a death in `MPI_Finalize` could pass for success

**Found by.** A tester who tried to break the fix of [hosted-abort-behind-a-pipe-exits-0](hosted-abort-behind-a-pipe-exits-0.md).

**How it showed.** `test_rank_is_killed_in_finalize` failed under both sanitizers. A rank was killed in that call, the last rank made it before the agent
had heard, and the job exited with 0 and no line, since a wrapper hid the signal.

**Cause.** Once all ranks had called `MPI_Finalize`, the agent took any end of a rank's socket for its leave.

**Fix.** A rank that takes its leave shuts only one direction. A socket that is closed in both fails the job.

**Test.** `test_rank_is_killed_in_finalize_after_all_have_called_it` in `tests/launch/hosted.py`, under all four launchers.

**Cost.** None. A rank that dies after the agent has seen its leave is still only its wrapper's to report.

**Review.** The reproduction passes, and so does the test under all four launchers. In reading, no way was found for a healthy rank to close both directions: it waits
for the farewell without a limit, on a thread whose descriptors the program cannot close.
