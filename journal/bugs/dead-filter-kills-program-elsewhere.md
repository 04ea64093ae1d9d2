# Under other launchers, or on the system's MPICH, a dead filter kills its program

**Found by.** The author of the fix of [scheduler-signal-loses-checkpoint](scheduler-signal-loses-checkpoint.md).

**How it showed.** A signal that asks for a checkpoint also kills the filter in `./prog > >(cat)`. Under MPICH's `mpiexec`,
or with `--library system`, the program's next line then kills it with SIGPIPE before it has saved anything.

**Cause.** The library forgives SIGPIPE only when `sluice run` has told it of a signal. Another launcher tells nothing, and
the system's MPICH has no code of ours.

**Still open.** Without that word, the library cannot tell this from a filter that has failed on a full disk. Forgiving both
would let a job run for hours without its output. No fix was tried.

**Test.** `test_a_program_on_the_systems_mpich_outlives_its_filter` and
`test_a_program_outlives_its_filter_under_another_launcher` in `tests/launch/test_wrapped_signals.py` are expected to fail.
