# A rank without /proc could take a busy agent for a silent one

**Found by.** A review of all changes since 1c29f27. It came with the fixes of [clock-without-proc](clock-without-proc.md) and [starved-agent-kills-job](starved-agent-kills-job.md).

**How it showed.** Two ranks without `/proc`, and with a timer slack of 5 ms, sent all their messages through their agents. After 44 s the healthy job ended with "the agent of machine 1 has been silent".
With the usual slack, three such jobs on a crowded host ran to their end.

**Cause.** Such a rank measures its clock against its agent's, and errs on the late side. It also ignored a heartbeat in its own future, as the agent does with a rank's, which a stray store may have changed.
So it saw no heartbeat for as long as the agent's turns followed each other more closely than that error.

**Fix.** The rank takes such a heartbeat for one of just now (`rank/watchdog.cpp`). No rank can write to that word.

**Test.** `test_a_busy_agent_is_not_silent_to_a_rank_whose_measured_clock_lags` in `tests/launch/failures/test_confined.py`.

**Cost.** None.

**What failed on the way.** A test that only lengthened the rank's naps did not show the bug. It now holds up the readings of the clock.

**Review.** The test passes. The rest was read: the ranks map that word read-only, and a stopped agent's last heartbeat stays in their future only for the error of their clock, which is all that it can put off their verdict.
