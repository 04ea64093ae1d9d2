# Under another launcher, a short pause put the error of a lost agent's rank beyond 30 s

**Found by.** A tester who tried to break the fix of [ranks-leave-before-their-agent-is-given-up](ranks-leave-before-their-agent-is-given-up.md). It came with that fix.

**How it showed.** An agent was stopped for good, and its rank from 17 to 26.5 s after that. The rank got its error after 31.6 s.

**Cause.** A rank that has been paused gives its agent 5 s to wake up too. Those came on top of a wait that had grown to 20 s.

**Fix.** After a pause within the silence limit, that time ends 28 s after the agent's last sign of life (`rank/watchdog.cpp`).

**Test.** `test_a_short_pause_of_such_a_rank_fits_into_the_30_s` in `tests/launch/under_slurm/test_slurm_second_fault.py`.

**Cost.** None.

**What failed on the way.** Nothing. But the rank's verdict is due only after 20.75 s, so a pause of 9.5 s that begins in the last second before it can still give 30.2 s. That
[stays open](lost-agents-ranks-miss-the-30-s.md), since a rank that leaves sooner can cost the job its line.

**Review.** The case now gives 28.0 s, and a pause from 19.8 to 29.3 s gives 30.1 s. Five patterns of pauses of an agent, alone or with its rank, ended no healthy job under `srun`, `mpiexec`, Open MPI's `mpirun` or `sluice run`. Two of them had the limit at 15 s or off.
