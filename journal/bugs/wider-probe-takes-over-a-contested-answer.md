# Past a full pool, a wider probe's answer replaces a contested one

**Found by.** An independent tester of [the fix for a paused sender](irecv-waits-for-a-paused-sender.md), with a random program that checks every match.

**How it showed.** A probe for a tag reported rank 2, one for any tag reported rank 1, and the first again rank 2. With a receive of rank 2's header pending, the receive of that tag got rank 1's message, with no error, in 4 of 4 jobs.

**Cause.** Two kept answers fitted the receive. It took the oldest that no pending receive could take, and not the one that its probe had reported.

**Fix.** Only the oldest that fits counts, so the receive is postponed. A probe may still report a later one meanwhile, and then drops those before it.

**Test.** `Sightings.AWiderProbesAnswerReplacesAContestedOneOnlyIfAProbeReportsIt`. It tests `Sightings` alone, and so not that `Receiver::probe` asks it in the new way.

**Cost.** None.
