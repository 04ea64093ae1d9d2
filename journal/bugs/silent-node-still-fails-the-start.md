# A frozen node that forwards srun's launch fails the start in spite of a spare

**Found by.** An independent tester of the fix of [slurm-start-fails-despite-a-spare](slurm-start-fails-despite-a-spare.md). `bed7af62` has it too.

**How it shows.** The allocation has more nodes than `TreeWidth`, and one that forwards takes connections but answers none. The job exits with 1 after the start's timeout, and may name a sound node.
A frozen leaf does no harm, and nor does a forwarder that has lost power.

**Cause.** srun takes over a minute to give up on such a node. The start's timeout runs from the first keeper's call, and ends first.

**Still open.** No fix has been tried. The timeout would have to begin anew when srun tells of the miss, and not when it exits.

**Test.** Expected to fail: `tests/launch/under_slurm/test_slurm_frozen_forwarder.py`.
