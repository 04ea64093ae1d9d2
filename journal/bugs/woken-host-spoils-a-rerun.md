# A frozen host woke and overwrote the result of a rerun, which exited with 0

**Found by.** An independent tester of restarts and the operator's tools.

**How it showed.** One host of a job with `--restarts` froze. The front got Ctrl-C or SIGKILL, and the same line was given again. The host woke after 19 to 24 s, within its lease, and its rank overwrote a file of the new job.
A front whose restarts were used up also exited before that lease's end.

**Cause.** Only an old rank's own host put up [the sign](rerun-misses-old-ranks-elsewhere.md) for which a rerun waits, and a frozen one cannot.

**Fix.** Whoever has granted a lease answers for it until it ends. The front keeps telling its sweeper when the leases end of all ranks that it does not know to be gone. However the front ends, the sweeper holds the sign until then.

To make the front itself wait would not survive SIGKILL. To leave it to the other keepers would miss a job of one host. [Some cases remain](rerun-meets-ranks-that-nobody-tells-of.md).

**Test.** The first two tests of `tests/launch/restarts/test_reruns.py`.

**Cost.** After a front with `--restarts` is killed, a rerun waits 35 s even if the old ranks end sooner, and `sluice-sweeper` stays as long.
