# A signal to every process lost the checkpoint of a wrapped program

**Found by.** A tester of the operator's tools.

**How it showed.** SIGUSR1 to the job's process group killed a wrapper script, and that failed the job. SIGTERM killed the
`tee` in `prog | tee log`, and the program's next line killed it with SIGPIPE. The job also failed if the signal killed the
inner of two wrappers, and the outer one passed its code on.

**Cause.** A program took its wrapper's place only if SIGTERM itself had killed that wrapper. Nothing protected it from a
dead filter.

**Fix.** It takes that place for all three signals, and also if the wrapper exits with the signal's code. If another wrapper
is left between, that one takes it. Once the agent has had such a signal, the library forgives a SIGPIPE from a standard
stream (`rank/lost_filter.h`). Either loss makes the exit code 128 plus the signal, with a line.

**Test.** The first four tests in `tests/launch/signals/test_wrapped_signals.py`.

**Cost.** A program that prints through a filter has a handler for SIGPIPE, and without a signal dies of it 1 s later than
before. The shared memory has two more flags. Under other launchers and on the system's MPICH, a dead filter
[still killed its program](dead-filter-kills-program-elsewhere.md).

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A filter that was
killed late [gave exit code 0, or still killed its program](killed-filter-exits-0.md), and one that had left by itself [is
blamed on the signal](finished-filter-blamed-on-signal.md).
