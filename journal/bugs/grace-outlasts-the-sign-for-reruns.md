# After SIGTERM with a long `--grace`, a woken host still overwrote a rerun's result

**Found by.** An independent tester of the fix of [woken-host-spoils-a-rerun](woken-host-spoils-a-rerun.md), which was incomplete.

**How it showed.** With `--grace 120`, a host froze just after the front's SIGTERM, and the front was killed. The rerun started after 35 s, and the host woke and overwrote one of its files.

**Cause.** SIGTERM stretches a lease to cover the grace, and the sign did not know that.

**Fix.** After SIGTERM the sign lasts for the grace too.

**Test.** `test_the_host_is_frozen_in_a_long_grace` in `tests/launch/restarts/test_reruns.py`.

**Cost.** With `--restarts`, a rerun waits for the whole grace of a front that was killed in it.
