# Under Slurm, a finished job could take 30 s more to exit

**Found by.** A developer, whose new test of [the removal](released-srun-leaves-checkpoints-in-memory.md) took 32 s in 6 of 31 runs.

**Cause.** The front holds srun until the keepers have hung up. One that exits with a word unread resets its connection, which did not count.

**Fix.** After the dismissal, any end of the connection counts. The test then took under 3 s in 20 of 20 runs.

**Test.** `tests/launch/checkpoints/test_slurm_removal.py` meets the case, but does not assert on the time.
