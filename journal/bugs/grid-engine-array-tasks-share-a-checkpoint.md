# The tasks of a Grid Engine or Torque array resumed each other's checkpoints

**Found by.** An independent tester of the checkpoints.

**How it showed.** With `FRESH=0`, task 2 resumed task 1's files, and exited with 0 and a wrong result.

**Cause.** The job's number knew only the index variables of Slurm, PBS Pro and LSF.

**Fix.** It also has those of Grid Engine, Torque, Flux, Kubernetes, AWS Batch and Google's Batch, unless the ranks have different ones. A named job
compares them. No such scheduler was run.

**Test.** `tests/launch/checkpoints/test_inputs.py`, the two tables in `Commands`.
