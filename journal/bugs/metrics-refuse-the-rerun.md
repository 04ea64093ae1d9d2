# With `--metrics`, the same line was refused after `sluice run` had been killed

**Found by.** An independent tester of the operator's tools. `bed7af62` has it too.

**How it showed.** The line was given again at once, and exited with 1 since the port was in use. Under `--join --restarts` the other machines then gave up.

**Cause.** The old agent has the port for as long as its ranks have their grace, and the port was tried before the wait for old ranks.

**Fix.** A port that is in use is tried again for as long as the sign of old ranks is up on this host.

**Test.** `tests/launch/restarts/test_metrics_of_a_rerun.py`.

**Cost.** An address that cannot be used is refused 2 s later.
