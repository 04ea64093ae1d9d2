# A sender that had been read ahead waited 25 ms for each grant

**Found by.** An independent tester of [asking ahead](../asking-ahead.md), which had brought it in. It was never released.

**How it showed.** A collector received some messages past its full pool, made room for the rest, and entered a barrier. The barrier took 75 to 100 ms in place of 1.

**Cause.** Grants passed over a sender while any of its previews were cached, and did so again after each grant. Only further receives could end that.

**Fix.** That sender is passed over only until the program has started no receive for 1 ms. One that has waited 25 ms is not passed over again before its next answer.

**Test.** `UnusedPreviews.HoldUpNoGrantOnceTheProgramHasStoppedReceiving`.
