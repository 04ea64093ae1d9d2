# Under another launcher, a rank that was slow to reach `MPI_Init` ended the job

**How it showed.** A rank that read its input for 65 s before `MPI_Init` made the others give up after 60 s.

**Cause.** The timeout of PMI's first barrier was also the only way to notice some lost ranks, so it had to be short.

**Fix.** Lost ranks are now [noticed on their own hosts](lost-rank-at-hosted-start.md), and the first barrier waits for 30 minutes. The limit
is still there for the losses that nobody can see. After 90 s a line says what the job is waiting for.

**Test.** `test_a_slow_rank_is_waited_for` in `tests/launch/hosted.py`, under all four launchers, with and without a wrapper.

**Cost.** A loss that nobody sees now wastes 30 minutes, and not one. A rank that needs longer than that still ends the job, unless
`SLUICE_JOIN_TIMEOUT` is raised.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A slow start was still ended in [two
other ways](live-task-counted-as-ended.md). The limit of 30 minutes was not waited for.
