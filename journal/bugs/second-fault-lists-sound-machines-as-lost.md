# Under `--join`, a crash on a machine that was cut off listed all others as lost

**Found by.** An independent tester of restarts.

**How it showed.** Machine 0 of 4 was cut off for 26 s, and one of its ranks crashed as that began. The report named machines 1, 2 and 3.

**Cause.** A controller that hears hardly anybody books no losses. But it counted them at the first failure, when nobody had been silent for long.

**Fix.** It also counts those that are silent now. The attempt is then laid to the crash, so machine 0 is not listed either, which the tester's reproduction still demands.

**Test.** `OneThatIsCutOffAfterACrashDoesNotTakeAllOthersForLost` in `tests/unit/protocol/job/controller_test.cpp`.
