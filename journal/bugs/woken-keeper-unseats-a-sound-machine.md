# A keeper that woke gave a sound machine's seat to a spare

**Found by** [an independent tester of restarts](../check-of-the-shorter-lease.md), in 6 of 12 jobs. No release showed it.

**Cause.** The lowest keeper counted its own pause as the silence of the others. If enough of them had called it again, it planned at once, without one that was a second later.

**Fix.** After a pause of over the silence limit, it counts the others' silence from its waking. That same time decides when a spare is called lost, so the mistake ends there too.
The front's `Coordinator` was not searched for it, and nobody else has tried the fix.

**Test.** `Regrouping.ItsOwnPauseIsNotTheSilenceOfAnother` fails without the fix. The first reproduction then showed in none of 8 jobs.
