# Under `--join`, a host that was back from a shutdown still counted as leaving

**Found by.** The simulator of launches, in 1 of 160,000 seeds with checkpoints.

**How it showed.** A host shut down as an attempt began, and was back before that attempt had failed. It had the only copy of a piece, but never got a seat.

**Cause.** While the attempt seemed sound, the new keeper could have been a double, and the controller was not told of it. Once the seat had been given up, nobody told it any more.

**Fix.** The news is kept until the controller has had it.

**Test.** `AHolderThatIsBackFromAShutdownBeforeItsAttemptFailsGetsASeat` in `tests/unit/protocol/job/simulated_launch_test.cpp`.
