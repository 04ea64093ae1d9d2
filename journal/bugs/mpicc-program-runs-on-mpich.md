# A program that Sluice's `mpicc` has built can run on MPICH

**Found by.** An independent tester of the installation.

**How it showed.** Under `mpiexec.mpich`, with the system's library folder in `LD_LIBRARY_PATH`, the program ran on MPICH without a word. A relative `PKG_CONFIG_PATH` can do the same.

**Cause.** The linker stores our folder as a `RUNPATH`, which loses against that variable, and our library has MPICH's name.

**Still open.** We tried two changes of the link line. Each kept the program on Sluice, and each broke something that works today:

| Option | What it broke |
|---|---|
| `--disable-new-dtags`, for an `RPATH` | `sluice run --library system` ran the program on Sluice. And the option holds for the user's own `-rpath` too, so `LD_LIBRARY_PATH` no longer chose their libraries. |
| `--audit`, with our library for `LD_AUDIT` | `--library system` likewise. Every program would also get [an auditor's trouble with thread-local storage](recipe-breaks-large-static-tls.md). |

The manual also promises that such a program loads with MPICH, and naming MPICH's folder in that variable is how users ask for it. The loader cannot tell that wish from an accident.

**Test.** `test_what_our_mpicc_built_stays_ours_with_the_systems_folder_on_the_library_path`, in `packaging`, is expected to fail.

**Cost.** None yet.
