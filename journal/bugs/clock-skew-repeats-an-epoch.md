# Two runs whose clocks were behind could get the same epoch

**Found by.** A reader of the code.

**How it showed.** It was never seen. Both would write different pieces under the same names.

**Cause.** An epoch was the date, or one above the highest that the run had heard of.

**Fix.** It ends in 20 bits that are drawn.

**Test.** `CheckpointChoice.TwoRunsWithClocksThatAreBehindGetDifferentEpochs`.
