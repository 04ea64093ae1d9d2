# A program that Sluice's `mpicc` had built could run on MPICH

**Found by.** An independent tester of the installation.

**How it showed.** Under `mpiexec.mpich`, with the system's library folder in `LD_LIBRARY_PATH`, the program ran on MPICH without a word. A relative `PKG_CONFIG_PATH` can do the same.

**Cause.** The linker stores our folder as a `RUNPATH`, which loses against that variable, and our library has MPICH's name.

**What failed.** We tried two changes of the link line. Each kept the program on Sluice, and each broke something that works today:

| Option | What it broke |
|---|---|
| `--disable-new-dtags`, for an `RPATH` | `sluice run --library system` ran the program on Sluice. And the option holds for the user's own `-rpath` too, so `LD_LIBRARY_PATH` no longer chose their libraries. |
| `--audit`, with our library for `LD_AUDIT` | `--library system` likewise. Every program would also get [an auditor's trouble with thread-local storage](recipe-breaks-large-static-tls.md). |

We then gave up, because the loader cannot tell a wish for MPICH from an accident. That was the wrong question: the user can say it. A review also found the worse form.
Under Open MPI's `mpirun`, MPICH ran each of three ranks as a job of its own. Each printed a sum of 1, and the job exited with 0.

**Fix.** The wrappers and `sluice.pc` link a small constructor into the program (`src/mpi/library_check.c`). It asks the loaded library for its version, and ends the process unless
that is Sluice or `SLUICE_LIBRARY` is `system`. `sluice run --library system` sets that. A first trial looked for one of our own symbols instead. That would pass if
both libraries are loaded, as with `LD_PRELOAD`. The object comes last in the link line, since CMake's FindMPI takes the first library for MPI's.

**Elsewhere.** `mpicxx`, `mpifort`, pkg-config and CMake had the same gap, and are covered. A link line that was written by hand [still needs `-lsluice-check`](hand-linked-program-runs-on-mpich.md).

**Test.** In `packaging`: `test_what_our_mpicc_built_runs_on_mpich_only_if_asked` and the two after it. Every way to build that is tested there must now refuse MPICH.

**Cost.** One call as the program is loaded. Whoever chose MPICH by `LD_LIBRARY_PATH` must set the variable too.
