# A stopped job shared nothing if its ranks used up the grace

**Found by.** An independent tester of [the fix that it completes](stop-between-attempts-is-not-shared.md).

**How it showed.** The ranks hung on a host without power, or were loading with a handler. The last commit stayed local, and nothing was said.

**Cause.** The keepers copied only in what the ranks had left of the grace.

**Fix.** They have a grace of their own, which a second signal cuts short. So such a stop can take twice the grace.

**Test.** `so_is_one_whose_ranks_use_up_the_grace` in `tests/launch/checkpoints/test_commits.py`.
