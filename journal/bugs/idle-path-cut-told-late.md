# A cut of an idle path is told only 20 s after its next message

**Found by.** The simulator, in seed 51382274. An independent tester showed it on the running system.

**How it showed.** Rank 3 waited in `MPI_Recv` for rank 1, which computed, and only the path between their machines was cut for good. The next message came 11 or 25 s later,
and the error 31 or 45 s after the cut.

**Cause.** An idle link outside the trees has no deadline (`Health::too_silent_at`). Its clock starts at the next message, although keep-alives have been missed.

**Fix.** A standing link is lost once nothing has come on it for 27.5 s (`health/lull.h`). Keep-alives come every 7 s. A link whose keep-alive is 3 s late pings and dials four times a second.
It also waits 10.9 s beyond any short fault that it hears of, and 20 s beyond any sign of congestion, so [a second fault can still make the error late](error-late-after-own-pauses.md).

**What failed on the way.** [An earlier rule](../rare-seeds.md) did not ask, missed the gaps between cuts, and ended 2 of 16 healthy jobs. Granting the whole 20 s again after a short fault elsewhere,
or after the start, left seeds 79865073 and 92787943 failing. And at first a machine judged while it was cut off itself, before it could hear of its peer's short fault.
A tester thus ended a healthy job with three cuts of 8 s. Now its own short cut puts the verdict off too.

**Test.** `IdlePath.*`, which has the chain that undid the earlier rule; `test_a_cut_of_an_idle_path_is_told_in_time`; and `LongUnwatchedFaults` in `tests/fault/test_verdict.py` (only in `make test-verdict`).

**Cost.** Keep-alives every 7 s and not 12. A lasting cut between two neighbours now ends a job that would never have used that path. At first [short cuts of just that path](idle-path-misses-short-gaps.md) could too.
