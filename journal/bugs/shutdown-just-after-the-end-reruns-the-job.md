# A shutdown within 2 s of the ranks' end has a finished job run again

**Found by.** An independent tester, in the last check. **Caused by a fix:** that for [a shutdown that reaches the ranks first](shutdown-that-reaches-ranks-first-exits-0.md), which had listed it only as a cost.

**How it shows.** All ranks finish and exit with 0, and a host shuts down less than 2 s later. The program runs again on a spare, or the job exits with 75. That takes ranks that handle SIGTERM or have a wrapper.
The reproduction of [the like bug with an idle host](finished-job-runs-again-after-a-shutdown.md) signals 2 s after a rank's last note, so it can meet this on a busy host. Counted from the rank's exit, it passed 8 of 8 times.

**Cause.** Such an end looks just like that of ranks which got the shutdown's SIGTERM first, saved a checkpoint and left a job half done.

**Fixed for programs with the checkpoint library,** which vouches that no rank had a signal up to `MPI_Finalize`, unless a rank still has a handler as it exits. `tests/launch/checkpoints/test_desk.py` shows that.

**Still open for others.** Sluice cannot see a signal that a rank handles, and the other entry says why wrapping the handler does not serve. Of the two mistakes, running a finished job again is the safer.

**Test.** Expected to fail: `test_nor_when_a_host_shuts_down_just_after_its_ranks_end` in `tests/launch/signals/test_who_asked.py`.
