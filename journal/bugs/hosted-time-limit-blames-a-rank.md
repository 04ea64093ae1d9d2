# Under another launcher, the time limit is not named if a rank's handler exits

**Found by.** An independent tester of the fix of [hosted-job-ignores-the-time-limit](hosted-job-ignores-the-time-limit.md).

**How it shows.** The handler for SIGTERM exits without `MPI_Finalize`. The line says only that the rank has ended too early, and the code is not 124.

**Cause.** A failure within the grace keeps its own cause. `sluice run` puts the time limit before it, and the agent of a hosted job does not.

**Still open.** No fix has been tried. The line and the report could be mended, but the launcher takes its code from the rank.

**Test.** Expected to fail: `test_the_time_limit_is_named_if_a_handler_exits` in `tests/launch/under_mpiexec/test_hydra_open_bugs.py`.
