# After a keeper's own SIGTERM, a woken host overwrote a rerun's result

**Found by.** An independent tester of the fixes to reruns.

**How it showed.** With `--restarts 1 --grace 120` and no spare, a keeper got SIGTERM, the front was killed, and the host froze. A rerun began after 42 to 46 s, and the woken rank overwrote its result, with exit code 0, in 3 runs of 3.

**Cause.** Such a keeper stretches its lease to cover the grace. The front stretched its sign for reruns only after a SIGTERM of its own.

**Fix.** It does so too once any machine of the attempt has told it of one. A front that dies before it hears of that still cannot.

**Test.** `test_the_host_is_frozen_in_the_grace_after_its_keepers_sigterm` in `tests/launch/restarts/test_reruns.py`.

**Cost.** After a shutdown that ends the job unconfirmed, a rerun waits for the whole grace, if that is over 30 s.
