# A rank with a clock of its own and no /proc ended the job

**How it showed.** In a time namespace without `/proc`, a rank whose clock was ahead failed at its first overflow with
"overwritten in shared memory". One whose clock was behind was called stopped.

**Cause.** A rank that could not read its clock's offset took it to be the agent's.

**Fix.** If either cannot read its offset, the rank measures the difference in `MPI_Init`, from ten of the agent's heartbeats
(`rank/agents_clock.h`). The result is an upper bound, so the rank's times are never in the agent's future.

**Test.** `test_a_clock_of_its_own_needs_no_proc` in `tests/launch/failures/test_confined.py`.

**Cost.** Only without `/proc`: `MPI_Init` waits for ten turns of the agent, and a recovery's reported time is too high by the
error of the measurement.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Beyond that the change was only read.
