# Under another launcher, no checkpoint fell due before SLUICE_TIME_LIMIT

**Found by.** An independent tester.

**How it showed.** Under MPICH's `mpiexec`, a checkpoint that outlasted the grace was lost.

**Cause.** The library had that limit only from the desk of `sluice run`.

**Fix.** Without a desk it reads the variable, and asks the MPI library when `MPI_Init` was.

**Test.** `launch.announced_ends.Limits.sluices_own_under_another_launcher`.
