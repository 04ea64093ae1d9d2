# Under `--join`, no spare replaced a machine that never came

**Found by.** An independent tester of restarts.

**How it showed.** Of three machines and a spare, one machine never called. The others exited with 1, three seconds after `--join-timeout`.

**Cause.** After the timeout the controller gave that keeper the 5 s that it gives a spare. The others gave up after 3 s.

**Fix.** Nobody is awaited beyond the timeout.

**Test.** `SeatsASpareAsSoonAsAMachineHasMissedTheStart` in `tests/unit/protocol/job/controller_test.cpp`.
