# Jobs of a launcher below another one became one job

**Found by.** A tester of the clients and connectors, on the running system.

**How it showed.** In `sluice run -n 3 ./task.sh`, each script ran `mpiexec.mpich -n 1 ./shot`. The three programs got one world of
size 3, and the exit code was 0. Other nestings were refused with a line about a closed descriptor.

**Cause.** A task inherits the variables of every launcher above it. The library tried them in a fixed order: `sluice run`, PMI, PMIx.
Likewise, a `sluice run` below another launcher in a Slurm step of several nodes took itself for one of the step's tasks, and joined the others.

**Fix.** The library follows the nearest launcher (`rank/nearest_launcher.h`), and `MPI_Init` fails if that one cannot be joined, as with
`mpiexec -pmi-port` and `srun --mpi=none`. `sluice run` takes its place from the step only if no other launcher stands in between.

**Test.** `tests/launch/under_mpiexec/test_nested.py` and `test_slurm_nested.py`.

**Cost.** Each rank reads its ancestors' names in `/proc` as it starts.

**What failed on the way.** At first an `srun` below another launcher was not known as one, because of the variables that it inherits. A wrapper
could then hide its job's failure, so `pmi::is_srun()` now looks at the launcher's name first. Two error lines were
[corrected later](nested-launchers-get-wrong-lines.md).

**Review.** The reproduction and the tests pass. Five launchers were each run with eleven wrappers, among them PID and user namespaces, a daemonised rank and
filtered variables, and every result was as at `1c29f27`. So was `sluice run` in a batch script and below each kind of srun. Nested launchers also gave separate
jobs with the program in a PID namespace, [except below `mpiexec -pmi-port`](container-hides-a-nested-launcher.md). Two commands that used to run have changed, as the fix intends:
`srun --mpi=none -n 1` below `srun --mpi=pmix -n 1` is refused, and `mpiexec -ppn 1 sluice run` in an allocation is a job on each node. ssh and `hidepid` were not tried.
