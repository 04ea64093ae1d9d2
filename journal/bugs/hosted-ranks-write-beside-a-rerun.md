# Under another launcher, old ranks could write beside a rerun

**Found by.** A review of the known issues.

**How it showed.** The hosts of an `srun` or `mpiexec` job froze, or its launcher was killed. The same line started at once, while the old ranks were alive.

**Cause.** Such ranks had no lease, their agents left no sign, and `MPI_Init` looked for none.

**Fix.** They now have [the lease, the pulse and the sign of a plain `--join`](../written-term.md#under-other-launchers).

**Test.** `tests/launch/under_mpiexec/test_hosted_reruns.py` and `tests/launch/under_slurm/test_slurm_reruns.py`.
