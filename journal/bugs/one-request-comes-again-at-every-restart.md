# One early SIGUSR1 came again at every restart

**Found by.** An independent tester of [the fix to kept signals](kept-sigusr1-kills-the-restart.md), which caused it.

**How it showed.** Only rank 0 handled the signal, and the others ignored it. One that came before `MPI_Init` reached rank 0 in attempts 0, 1 and 2.

**Cause.** It stayed owed to the ranks that ignored it.

**What failed on the way.** The first fix sent the signal to a program that had ignored it at 25 looks in a row, or 7 s. That dropped the request of a program that ignores it during a longer load,
and an attempt that was lost sooner still passed it on. No time can tell those two programs apart.

**Fix.** A program that ignores a kept signal is never sent it, and gets it whenever it sets a handler. The next attempt is owed it unless some rank of the job has had it and all the others ignore it.
Each agent tells of the first taker at once, since its machine may be the one that is lost. A rank that has died stays owed; before, a look after the last rank's death could forget the signal.

**Test.** The classes `Ignoring...` in `tests/launch/restarts/test_kept_signals.py`.

**Cost.** The entry in `/proc` of a rank that ignores a kept signal is read once a second. If an attempt is lost when only some ranks have finished loading and the others still ignore the signal, it counts as heeded,
just as it does when the loss comes in the middle of the checkpoint.
