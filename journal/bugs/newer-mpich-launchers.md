# Healthy jobs did not start with the newer MPICHs

**How it showed.** Under the `mpiexec` of MPICH 5, `-hosts a,b -n 64` died in `MPI_Init`, and so did every job with `-disable-auto-cleanup`. Under `sluice run`, that MPICH's own library stopped before it had called anybody.

| Cause | Fix |
|---|---|
| The mapping of ranks has new forms, such as `[(0,2,1)]x2` | We read those, and go by host names for any that we cannot read. Host names alone would do on real hosts, but cost two more barriers and a request for each rank |
| The launcher sends all ranks SIGUSR1 when any PMI socket closes, even after `finalize` | The socket stays open, and the library ignores that signal from the launcher. The first is needed for a program with a handler, and the second because a rank's exit closes the socket too |
| The library refuses to choose between the two launchers that we pose as | We set `MPIR_CVAR_PMI_VERSION` |

**What failed on the way.** With that option the launcher does not hang up after `finalize`, which was how a later tool knew that its task's job was over. One that failed then removed the job's report.
So we shut the socket for reading, which only our own side can see.

With that option and two hosts, `mpiexec` itself sometimes dies of SIGPIPE. It did in 2 of 20 runs of a program on MPICH 5's own library.

**Test.** `launch.least_launcher`, and `launch.newer_mpich` where `TEST_MPICH_5` is set.
