# A slow look at the stacks made a sound job exit with 1

**Found by.** An independent tester of the operator's tools.

**How it showed.** The helper ended itself by SIGALRM after 8 s, and counted as a process that the ranks had left behind.

**Cause.** The agent took every child that it did not know for the ranks'.

**Fix.** The helper is known, and is neither waited for nor judged. It stops looking after 6 s, and the agent kills it after 8, so that a helper which is stuck holds no rank.

**Test.** `test_a_look_that_is_killed_or_outlasts_the_ranks_fails_no_job` in `tests/status/test_stacks.py`.
