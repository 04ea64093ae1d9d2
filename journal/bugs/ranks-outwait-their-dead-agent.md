# Under another launcher and without a silence limit, the ranks of a dead agent waited for ever

**Found by.** A tester who tried to break the fix of [all-ranks-vanish-with-0](all-ranks-vanish-with-0.md).

**How it showed.** With `SLUICE_SILENCE_LIMIT=off` under `srun`, one agent of two was killed. The other machine failed after 20 s. The dead agent's rank still had no error after 36 s, and `srun` waited for it.

**Cause.** In a job of several machines, a rank lets the others announce its agent's death first. It did so by waiting for the silence limit, however high.

**Fix.** With the limit off, it waits no longer than the 20 s after which the others give up a machine that refuses connections, and their head start (`rank/watchdog.cpp`). Its error now says that the agent has died, and not that it was silent.

**Test.** `test_the_ranks_of_a_dead_agent_get_their_error_even_without_a_limit` in `tests/launch/under_slurm/test_slurm_lost_agent.py`.

**Cost.** None.

**Review.** Under `srun` with the limit off, the first agent of three was killed, and then all three in another job. Each job failed after 22 s with one line. An agent that was paused for 27 s, and a program that closed every descriptor and ran on for 30 s, did no harm.
But with a raised limit the ranks [left too early](dead-agents-ranks-leave-too-early.md).
