# A shutdown that reaches the ranks first passes for success

**Found by.** An independent tester of the fixes to the launcher.

**How it showed.** Every process of one host of three got SIGTERM, its rank 0.3 s before the others. The ranks wrote a quick checkpoint and exited with 0, and so did the half-done job. That held with a front and with `--join`, with restarts or without. With the rank last the code was 75.

**Cause.** Nothing notes a SIGTERM that a rank gets, and the job is over before the agent's own comes.

**Fix.** A machine whose ranks may have obeyed a SIGTERM confirms their end only 2 s later, and a SIGTERM of its own in that time is a shutdown. Ranks may have if one of them has caught or blocked the signal.
The library says so for an MPI program, and `/proc` for a child that has just ended. So other jobs are not delayed. A failed attempt waits likewise, or the next would be spent on the same host.

Wrapping the program's handler would need no wait, and was turned down. It misses `sigwait`, scripts and the system's MPICH, races with the program's own `sigaction`, and shows the program a handler that is not its own.
So a SIGTERM that reaches none of Sluice's processes until 2 s after the ranks' end counts as aimed at the program, whose exit code then stands.

**Test.** `tests/launch/signals/test_ranks_signalled_first.py`.

**Cost.** A job over ssh, in an allocation or with `--join` ends 2 s later if its ranks handle SIGTERM. A shutdown in those seconds [has a finished job run again](shutdown-just-after-the-end-reruns-the-job.md).
