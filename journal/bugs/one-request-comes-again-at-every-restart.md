# One early SIGUSR1 came again at every restart

**Found by.** An independent tester of [the fix to kept signals](kept-sigusr1-kills-the-restart.md), which caused it.

**How it showed.** Only rank 0 handled the signal, and the others ignored it. One that came before `MPI_Init` reached rank 0 in attempts 0, 1 and 2.

**Cause.** It stayed owed to the ranks that ignored it.

**Fix.** A program that has ignored it at 25 looks in a row gets it. Doing so at once would drop the request of a program that ignores it only while it loads.

**Test.** `test_it_is_not_kept_again_for_a_rank_that_ignores_it` in `tests/launch/restarts/test_kept_signals.py`.

**Cost.** An attempt that is lost within those 7 s still passes the request on, so the first reproduction, whose attempts last 5 s, still gets it three times. A program that ignores the signal for 7 s after `MPI_Init` may miss an early one, as it would miss any that came then.
