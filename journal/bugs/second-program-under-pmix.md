# Under PMIx a task's second MPI program was not refused

**Found by.** A tester of the clients and connectors, on the running system.

**How it showed.** Under Open MPI's `mpirun`, each of 3 ranks ran an MPI tool, and the tools got one world of size 3. In a script that ran
several programs in turn, a later one would now and then fail or hang in `MPI_Init`.

**Cause.** A PMIx server lets a task connect again, and nothing noticed that it had done so before. The second start used the first one's keys.

**Fix.** A task's first program makes a file in the launcher's folder (`pmi/pmix_claim.h`). A later one finds it, and is refused before
it calls the launcher. Without such a folder, a tool is still known by the rank among its ancestors, but [a script's second program is not](second-program-without-a-pmix-folder.md).

**Test.** `test_the_tools_of_ranks_are_refused_and_the_job_goes_on` and the two after it in `tests/launch/pmix.py`, under `mpirun` and `srun --mpi=pmix`.

**Cost.** An empty file for each rank. Scripts that ran several programs in each task, which mostly worked, need a launcher for each program.
A job of one task is exempt, since it has nobody to be mixed up with.

**Review.** The reproduction and the tests pass. Three jobs in turn ran in one folder, under `mpirun` and under `srun --mpi=pmix` in one allocation. No first program
was refused behind the wrappers of [the other review](nested-launcher-joins-outer-job.md). A job of one task loses its exemption if a wrapper removes `OMPI_COMM_WORLD_SIZE`.
Heterogeneous jobs formed one world, but srun often hung with them, as it did with `true` for a program. A launcher that was killed was not tried.
