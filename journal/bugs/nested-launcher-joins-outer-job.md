# Jobs of a launcher below another one became one job

**Found by.** A tester of the clients and connectors, on the running system.

**How it showed.** In `sluice run -n 3 ./task.sh`, each script ran `mpiexec.mpich -n 1 ./shot`. The three programs got one world of
size 3, and the exit code was 0. Other nestings were refused with a line about a closed descriptor.

**Cause.** A task inherits the variables of every launcher above it. The library tried them in a fixed order: `sluice run`, PMI, PMIx.
Likewise, a `sluice run` below another launcher in a Slurm step of several nodes took itself for one of the step's tasks, and joined the others.

**Fix.** The library follows the nearest launcher (`rank/nearest_launcher.h`), and `MPI_Init` fails if that one cannot be joined, as with
`mpiexec -pmi-port` and `srun --mpi=none`. `sluice run` takes its place from the step only if no other launcher stands in between.

**Test.** `tests/launch/test_nested.py` and `test_slurm_nested.py`.

**Cost.** Each rank reads its ancestors' names in `/proc` as it starts.

**What failed on the way.** Nothing. But an `srun` below another launcher inherits variables that make `pmi::is_srun()` false, so its job
goes without what Sluice does for srun alone, such as holding a wrapper after a failure. And `srun --mpi=none` below `sluice run` or a PMI
launcher is still refused with the line about a closed descriptor.
