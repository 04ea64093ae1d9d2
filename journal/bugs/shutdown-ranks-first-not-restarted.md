# No restart followed a shutdown that reached the rank, then the agent, and then the keeper

**Found by.** An independent tester of restarts, in three seeded jobs.

**How it showed.** A host's processes got SIGTERM up to 300 ms apart, children first. The program's handler exited or aborted, and the job ended with that code although it had a spare.

**Cause.** The agent's own SIGTERM ended [its wait](shutdown-that-reaches-ranks-first-exits-0.md). But after a failure only the keeper tells of a shutdown, and the attempt was over before it could.
Under `--join` it had the cause of [abort-in-a-shutdown-still-not-restarted](abort-in-a-shutdown-still-not-restarted.md).

**Fix.** The agent waits for its keeper's SIGTERM.

**Test.** `test_the_signal_reaches_the_rank_then_the_agent_and_then_the_keeper` in `tests/launch/signals/test_aborts_in_a_shutdown.py`.

**Cost.** None.
