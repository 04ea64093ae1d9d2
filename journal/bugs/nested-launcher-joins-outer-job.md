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

**What failed on the way.** At first an `srun` below another launcher was not known as one, because of the variables that it inherits. A wrapper
could then hide its job's failure, so `pmi::is_srun()` now looks at the launcher's name first. Two lines remain inexact: `srun --mpi=none` below
`sluice run` or a PMI launcher is refused with the one about a closed descriptor, and a task that is lost while an inner PMIx job starts may be
named by the outer `PMI_RANK`.
