# Noticing a program that uses another MPI

**Problem.** On a Debian machine with both libraries, `mpicc` is Open MPI's. A program built with it ran
under `sluice run -n 4` as four jobs of one rank, printed "rank 0 of 1" four times, and exited with 0. To
Sluice it looked like `hostname`: four processes that never called `MPI_Init`. A statically linked
MPICH, and one found through an `RPATH`, did the same.

**Options.** Only the last was built.

1. Read the executable's `DT_NEEDED` entries. This sees nothing behind a script, in Python or in a static
   executable. It also refuses tools that link an MPI and never start it, as those of parallel HDF5 do.
2. Put a false `libmpi.so.40` into our library folder. An `RPATH` wins over it, and Spack gives every
   program one.
3. Watch the loader with `LD_AUDIT` or `LD_PRELOAD`. That misses static executables, and puts our code into
   every process that a rank starts.
4. Read `/proc/PID/maps`. A short program is gone before we look, and the read takes the program's memory
   lock, for which the agent must never wait.
5. Pose as the other library's launcher. However a library was linked, its `MPI_Init` asks the
   environment where its launcher is, and calls it. We never answer, so the program does no work and
   writes no wrong file.

**What we tried for 5,** with MPICH 4.0.2 and Open MPI 4.1.4:

| In the environment | Result |
|---|---|
| `PMI_PORT` and `PMI_ID` | MPICH calls, and quotes the id |
| `PMIX_NAMESPACE`, `PMIX_RANK` and `PMIX_SERVER_URI*` | Open MPI ignores them and runs alone |
| those and `OMPI_MCA_ess=pmi` | it still runs alone, except inside a Slurm step; and an `mpirun` started by a rank fails |
| those and `OMPI_MCA_orte_local_daemon_uri` | it calls, and quotes the namespace; an `mpirun` started by a rank still works |

`PMI_FD` would need no port, but Python's `subprocess` closes inherited descriptors, and PMIx speaks only
TCP. A port lets other users call, so a caller must quote the random id or namespace. It closes once the
job has started, so a long job has no more open ports than before.

**Not tested:** Open MPI 5, Intel MPI, MVAPICH and Cray's MPICH. A library that speaks neither PMI-1 on a
port nor PMIx, and does not fail when it sees those variables, goes unnoticed.
