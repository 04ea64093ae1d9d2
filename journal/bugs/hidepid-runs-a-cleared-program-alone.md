# With `hidepid`, tasks whose environment was cleared ran as separate jobs, and exited with 0

**Found by.** An independent tester of batch jobs.

**How it showed.** An ordinary user's `srun -n 4 env -i ./program` ran four jobs of one rank. A rank that stopped or ended before `MPI_Init` also went unnoticed for minutes.

**Cause.** `slurmstepd` is root's, so `/proc` showed neither its name nor its children. Seven places asked for that name.

**Fix.** All ask `os::is_slurmstepd`, which [knows a hidden one by its tasks](../no-privilege.md#a-hidden-slurmstepd). The children of a hidden process are found by their own `PPid`.

**Test.** `tests/launch/under_slurm/test_slurm_hidepid.py`: five wrappers under three protocols, lost ranks, and the sound jobs that look like them.
