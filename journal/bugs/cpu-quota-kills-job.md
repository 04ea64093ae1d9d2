# A process that was short of processor time was taken for stopped

**How it showed.** Four ranks with 128 busy threads each, under a quota of 0.2 core, were ended with "has been stopped" or
"silent". MPICH finished.

**Cause.** The watchdog or the agent waited for over 10.9 s for its turn. An agent judged its ranks and itself by the clock
alone, and so did a rank its agent.

**Fix.** All three now ask the kernel (`os/run_queue.h`). Once a heartbeat is 1 s late, a process that `/proc` shows as runnable
counts as having beaten (`shm/sign_of_life.h`). An agent that finds that it has paused leaves out the time that it spent on the
run queue. A stopped or frozen process is not runnable, so its limit is as before.

This does not reach across machines, or across a PID namespace between a rank and its agent. That part has [a fix of its
own](starved-agent-kills-job.md).

**Test.** `test_a_rank_or_a_lone_agent_is_not_taken_for_stopped` in `tests/launch/failures/test_starved.py`. It queues ranks and agents
behind 40 rivals under a quota of 0.001 core, for 16 s, and then shows that a real stop is still fatal.

**Cost.** An agent reads one small file of `/proc` four times a second. An agent that a bug of ours kept in an endless loop
would be runnable too, so only other machines would notice it.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Beyond that the change was only read.
