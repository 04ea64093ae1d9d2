# Under another launcher, an agent that was stopped and then killed was not named

**Found by.** A tester who tried to break the fix of [ranks-leave-before-their-agent-is-given-up](ranks-leave-before-their-agent-is-given-up.md).

**How it showed.** Under `srun --kill-on-bad-exit`, an agent was stopped, and killed 3 to 17 s later. The job ended with no line, or with one that blamed a sound rank. At `1c29f27` the line named the machine.

**Cause.** The ranks of a dead agent kept the shorter wait, and counted it from the last heartbeat. The other machines count from the first refusal, and allow more if a silence came before it.

**Fix.** The shorter wait is only for an agent that had a heartbeat until it died, and counts from its death (`rank/watchdog.cpp`).

**Test.** `test_nor_if_the_agent_is_killed_in_that_silence` in `tests/launch/under_slurm/test_slurm_second_fault.py`.

**Cost.** The ranks of such an agent get their error after 21 s. So may those of any dead agent, if they were paused as it died. A launcher that kills at a bad exit can then kill them first. After a sudden death they get it about 0.3 s later than they did.

**What failed on the way.** Counting from the death was not enough. After a stop of 5 s, the other machine bore the refusals for 13.5 s.

**Review.** With a kill 5 s after the stop, the line named the machine under `srun`, `mpiexec` and Open MPI's `mpirun`, and the other machines' ranks had their error after 16 s. `mpirun` and `srun --kill-on-bad-exit` killed the lost agent's rank before it had one.
With the limit off, every rank had it within 25 s. A [pause of the first agent](paused-first-agent-blames-a-sound-rank.md) still puts the blame on a sound rank.
