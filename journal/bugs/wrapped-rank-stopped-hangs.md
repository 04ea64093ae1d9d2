# A program that stopped below a wrapper script hung the job

**How it showed.** With `sh -c './program; exit $?'` as the rank, a program that was stopped before `MPI_Init` or in
`MPI_Finalize` left the job waiting for ever, without a word. Without the wrapper it failed after 11 s.

**Cause.** A rank has no heartbeat in those stages, and the kernel reports a stop only to the parent.

**Fix.** Until the job has started, and again once it has finalized, each machine looks below its ranks in `/proc` twice a
second (`launch/node/wrapper_watch.h`). A stopped process counts if it has loaded an MPI library, or if it is the only child of
a wrapper that does nothing but wait for it. The second rule covers an interpreter that has yet to load MPI, and a wrapper
between two others. It needs `/proc/PID/wchan`, and does not see past a wrapper that waits in another way, as `timeout` does.
Ranks under other launchers look in the same way.

**Test.** `EveryStage` in `tests/launch/failures/test_stages.py` kills, stops and delays a rank at five stages, below no, one and two
wrappers. `OtherChildrenOfAWrapper` shows which children may stop.

**Cost.** A few reads of `/proc` for each rank, twice a second in those stages. With thousands of ranks on a machine it looks
less often, and a stop is then found up to 8 s later.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A wrapper that sleeps for 13 s before
and after the program, `strace`, and 13 s at a breakpoint of `gdb` raised no alarm. `test_killed`
[failed](wrapped-crash-after-finalize-unnamed.md) once this fix had been merged with another.
