# With `--library system`, signals missed the program or failed its job

**Found by.** A tester of the operator's tools.

**How it showed.** SIGTERM gave 143 although all ranks finished within the grace, and SIGUSR1 killed a wrapper.

**Cause.** The PMI service did not tell when the job had started, or which process was a rank's program.

**Fix.** The job has started when its first PMI barrier ends, and the kernel names the sender of a rank's first request. The
machines tell each other of a SIGTERM. Signals then follow the same rules with both libraries.

**Test.** `test_a_program_on_the_systems_mpich` in `tests/launch/signals/test_wrapped_signals.py`.

**Cost.** The machines of such a job have one more kind of message. A program that never calls `MPI_Init` gets SIGUSR1 and
SIGUSR2 only if it has a handler.

**Review.** The reviewer ran the test, and sent SIGTERM to every process of a job with a filter. That job now [lost its
output with exit code 0](killed-filter-exits-0.md).
