# Under `--join`, sound keepers gave up while one controller followed another

**Found by.** The simulator of launches, in seeds 404657 and 890765.

**How it showed.** The lowest keepers were lost and came back in turn, within a minute and a half. The job had spares enough, and ended with 75.

**Cause.** Each new controller waits 20 s for the silent machines. The others heard that there were enough keepers only after that, and their patience ran out first.

**Fix.** A controller that hears enough keepers says so during that wait.

**Test.** `NobodyGivesUpWhileOneControllerFollowsAnother` in `tests/unit/protocol/job/simulated_launch_test.cpp`.
