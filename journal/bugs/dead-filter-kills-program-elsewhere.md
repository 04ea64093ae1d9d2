# Under other launchers, or on the system's MPICH, a dead filter kills its program

**Found by.** The author of the fix of [scheduler-signal-loses-checkpoint](scheduler-signal-loses-checkpoint.md).

**How it showed.** A signal that asks for a checkpoint also kills the filter in `./prog > >(cat)`. Under MPICH's `mpiexec`,
or with `--library system`, the program's next line then kills it with SIGPIPE before it has saved anything.

**Cause.** The library forgives SIGPIPE only when `sluice run` has told it of a signal. Another launcher tells nothing, and
the system's MPICH has no code of ours.

**Fix.** Without that word, the library cannot tell this from a filter that has failed on a full disk, and forgiving both would let a job run for hours without its output. So under
another launcher it forgives both, but only for the grace, and only if the program handles one of those signals (`rank/hosted/dead_filter.h`). A line says so, and the exit code is still that of SIGPIPE,
also [after `_exit(0)`](all-ranks-vanish-with-0.md).

**Still open** with `--library system`. The launcher could open a reading end of the pipe when it gets the signal, but the program may print before that. Holding one all the time would
block a program for ever whose filter has failed. To let go when the filter ends would still take in, without SIGPIPE, what is printed until then, and so turn an error into a silent loss. Starting the ranks with SIGPIPE ignored would change every pipeline in their scripts.
The job then fails with the code of SIGPIPE, as it does under MPICH's own launcher. The guard could only be brought into such a program by `LD_PRELOAD`, which would put code of ours into every command of the job,
in the one mode that is meant to have none.

The held reading end was then tried, by a prototype outside the launcher, on a program that handles SIGUSR1. It saves the checkpoint, but each form spoils another job:

| The filter | Today | With the pipe held | Also failing if text is left in it |
|---|---|---|---|
| dies of the signal | 141, nothing saved | **0**, saved | 141, saved |
| fails on a full disk | 141 | **0** | 141 |
| takes one line of two and leaves | 0 | 0 | **141** |

The last two rows leave the same thing to see, a pipe with text and no other reader. Only the program's own write can tell whether the text came before the filter left.

**Test.** `test_a_program_outlives_its_filter_under_another_launcher` and `test_and_a_program_that_leaves_at_once_cannot_hide_the_loss`, in `tests/launch/signals/test_wrapped_signals.py`. There,
`test_a_program_on_the_systems_mpich_outlives_its_filter` is expected to fail.

**Cost.** Under another launcher a program has a handler for SIGPIPE, unless its output is seen to go straight to the launcher. At first every program had one, which
`libfabric.libfabric.Start.under_another_launcher` forbids. So a filter that the program puts in only after `MPI_Init` kills it as before. One that handles those signals and prints into `head` runs on for the grace.

**What failed on the way.** The test first sent its signal to MPICH's `mpiexec`. That launcher then exited with 0 in most runs although its ranks had not, also when they ran on MPICH itself.

**Review.** Under MPICH's `mpiexec`, a program with a handler printed into a dead filter. By itself it exited with 141. But [a wrapper hid that](wrapper-hides-dead-filter.md), and so did `_exit(0)`
at that time. To die in `MPI_Finalize` would close the latter for most programs, and would lose the checkpoint of one that saves after that call. The argument about `--library system` was only read.

A second tester tried the rule that there is a handler only behind a filter, under MPICH's `mpiexec`. Without a filter there was none. Behind a dead pipeline, process substitution or named pipe, the program
saved its file and exited with 141. A program that redirects its own output to a filter after `MPI_Init` is not guarded any more: it died of SIGPIPE before it had saved.

A third reviewer read the correction of `_exit(0)` and ran its test. What else was tried against it is in [all-ranks-vanish-with-0](all-ranks-vanish-with-0.md).
