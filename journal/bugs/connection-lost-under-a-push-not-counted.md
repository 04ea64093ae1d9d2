# The report missed a connection that was lost under a push

**Found by.** `fault.large_messages.OnlyDelay.resets`, once, under ASan.

**How it showed.** After 100 resets the answers were right, but `bulk_connections_lost` was 0.

**Cause.** Only receivers counted, and a receiver cannot count a push that never reached it. Nothing shows that this caused that one failure, since the test also needs a reset to meet a message by chance.

**Fix.** Senders count too, since before `bed7af62`. See RV3 and EG2 in [the reviews](../changed-tests.md).

**Test.** `Pushes.AConnectionThatIsResetUnderAPushCountsAsLost` and `Pushes.ALossThatBothEndsSeeCountsOnce` in `tests/unit/protocol/rank/bulk/push_test.cpp`.

**Cost.** The figure is the larger of the senders' and the receivers' counts, and so only a lower bound.
