# SIGUSR1 before `MPI_Init` killed a wrapper

**How it showed.** The job failed although its program had a handler. The same happened to a wrapper whose program had
already exited.

**Cause.** The launcher knows a wrapped program only from its `MPI_Init` to its exit, and signalled the wrapper at other
times.

**Fix.** `launch/node/user_signals.h`. At those times the signal goes only to a process that has asked for it. An early
one is also kept for the program.

**Test.** The three tests in `tests/launch/signals/test_signals.py` of a signal before `MPI_Init`, after the program's exit, and
to a script with a `trap`.

**Cost.** A program that never calls `MPI_Init` and has no handler no longer gets these signals. `--library system`
was [fixed later](system-library-misses-signals.md).

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Wrappers still died of
it [under a low `ulimit -n`](signals-miss-pid-namespace.md), which failed the job, and so did the death of [the inner of
two](scheduler-signal-loses-checkpoint.md).
