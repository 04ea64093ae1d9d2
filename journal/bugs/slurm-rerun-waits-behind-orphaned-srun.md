# In an allocation, a rerun waited for ever behind a killed front's `srun`

**Found by.** An independent tester of restarts, in two seeded jobs.

**How it showed.** A node was lost, the front was killed, and the line was given again. The node rebooted before Slurm had given it up. After 430 s the rerun still waited for the nodes.

**Cause.** The old `srun` outlived its front, and waited for the lost task. [The search for dead steps](rebooted-spare-blocks-the-next-job.md) took any living `srun` for a living job.

**What failed on the way.** a4e41c9d counted an `srun` as dead once its front was gone. That [let the next job start beside living ranks](next-job-overlaps-a-living-step.md), which is worse, and was undone.

**Fix.** A step whose front has died gets the time that its own job gives ranks to outlive a front, and is then cancelled. Only then does the next step overlap it (`launch/starters/earlier_steps.h`).
The front leaves its process id and that time in the environment of its `srun`: the silence limit, the grace and 8 s. The wait names the step.

A time alone would not do, since ranks whose keeper is stopped never end. The old job's sweeper could have cancelled the step, but it is often killed along with the front.
The same mistake was in an allocation that has lost a node, where every step overlapped at once. It now waits too.

**Test.** `tests/launch/under_slurm/test_slurm_orphaned_step.py`.

**Cost.** Such a start takes about 31 s with the default options by their sum, and 39 s in the test, where `scancel` waits 10 s for a frozen daemon. It took 41 while our own 2 s came after those, and not beside them. Cutting `scancel` short would gain 8 s more, but its wait is what lets a node that only stalls kill its ranks before the next job starts. A start that has had no call after a second asks `scontrol` once more.
A step whose `srun` is on another host is still waited for as a living one.
