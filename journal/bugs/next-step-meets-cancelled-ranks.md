# In an allocation, the next job could begin while a cancelled step's ranks were still dying

**Found by.** `ranks_that_outstay_their_time_are_killed_before_the_next_job`, which failed in two of three runs.

**How it showed.** Three old ranks were alive when the next job printed its first line.

**Cause.** By reading: Slurm starts the waiting step as soon as the cancelled one's keepers are dead. Ranks have sessions of their own, and notice a moment later. The 2 s for that held back only our own next look.

**Fix.** They hold back the first attempt too.

**Test.** That test, in `tests/launch/under_slurm/test_slurm_orphaned_step.py`. It does not force the race.
