# Hosts that shut down in turn gave exit code 0 for a half-done job

**Found by.** An independent tester of the launcher.

**How it showed.** Two hosts got SIGTERM 6 s apart while the ranks saved. So did SIGTERM to all hosts at once, to the front alone, or to all but a spare.

**Cause.** All of these passed for the user's stop, which left the ranks' own code.

**Fix.** No stop gives 0 any more; see [the rule](../zero-means-finished.md). And a host counts towards the user's stop only within 2 s of the first.

**Test.** `tests/launch/signals/test_no_false_success.py`.
