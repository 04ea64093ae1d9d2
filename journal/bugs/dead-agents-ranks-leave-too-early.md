# Under another launcher and a raised silence limit, a sound rank was blamed for a dead agent

**Found by.** A tester who tried to break the fix of [ranks-outwait-their-dead-agent](ranks-outwait-their-dead-agent.md).

**How it showed.** With a limit of 28 s under `srun --kill-on-bad-exit`, machine 1's agent was killed. Its rank exited after 22 s without a line, and Slurm killed the rest. The job-fatal line blamed rank 0, on the sound machine.

**Cause.** The rank waited for 20 s whatever the limit. But the other machines give up that early only if the limit is off. Otherwise they wait for all of it.

**Fix.** The rank's wait grows with the limit, as theirs does (`rank/watchdog.cpp`).

**Test.** `test_but_under_a_raised_limit_they_do_not_leave_before_the_others_can_tell_the_cause` in `tests/launch/under_slurm/test_slurm_lost_agent.py`.

**Cost.** Under a raised limit, the ranks of a dead agent wait for that limit again, as at `1c29f27`.

**Review.** The fix was read. Under MPICH's `mpiexec`, each of two agents was killed in turn. With a limit of 14 s the job failed after 19 s, and with none after 24 s, each time with one line that named the right machine. `srun` was left to the test.
A second reviewer killed each of three agents in turn under `srun --kill-on-bad-exit`, with limits of 10 and 28 s. The line named the second and the third. For the first there was none, since its ranks [still left too early](ranks-leave-before-their-agent-is-given-up.md).
