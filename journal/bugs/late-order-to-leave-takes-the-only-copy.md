# Under `--join`, two controllers each drained one holder of a piece

**Found by.** The simulator of launches, in 3 of its first 22,000 seeds with checkpoints under `--join`.

**How it showed.** A controller granted a drain and was at once cut off or frozen. Another drained the second holder, and then the first order arrived. Or two granted drains at once, as a cut of all machines healed.

**Cause.** An order to leave held for ever, and from any keeper.

**Fix.** It lapses 2 s after the receiver's own stamp, and is obeyed only from the lowest keeper that it hears. One that has lapsed is weighed again. If its controller has been replaced by then, the host stays although `sluice drain` may have exited with 0.

**Test.** `AnOrderToLeaveThatAFaultHasHeldUpIsWeighedAgain` and `TwoControllersDoNotEachSendAwayOneOfTwoHolders` in `tests/unit/protocol/job/simulated_launch_test.cpp`.
