# Under another launcher, jobs with other programs or another input file shared a checkpoint

**Found by.** An independent tester of the checkpoints.

**How it showed.** `mpiexec.mpich -n 1 a : -n 1 b shot2`, and `mpiexec.mpich a < shot2`, resumed the first shot's files and exited with 0.

**Cause.** Only rank 0's command counted, and only `sluice run` told of the standard input.

**Fix.** All ranks' commands count. A rank on the launcher's own host finds `mpiexec` among its ancestors, or `srun` by its port, and reads which file
that has as its input. If the launcher's host has no rank, the input is not seen, and the manual says so.

**Test.** `tests/launch/checkpoints/test_inputs.py`, the tables in `Commands` and `Files`; and `test_slurm_inputs.py`.
