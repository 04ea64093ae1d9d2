# Ranks outlived a launcher that had been killed

**How it showed.** With `--silence-limit off`, a program below a wrapper waited in MPI for ever. And when
`sluice-output` was killed too, a rank that printed over 64 KiB after `MPI_Finalize` blocked for ever.

**Cause.** The watchdog saw a death only as a change of parent. Every rank inherited the reading ends of its own pipes,
so it never got SIGPIPE.

**Fix.** When the heartbeat is late, the watchdog asks the kernel whether the agent has ended. Ranks no longer inherit
the reading ends. The library opens its own (`os/output_pipes.h`) and holds them only as long as the watchdog runs, so a
survivor can still print while it handles its error.

**Test.** `test_a_wrapped_rank_ends_with_its_launcher_whatever_the_silence_limit` and
`test_a_rank_that_prints_after_finalize_is_not_left_blocked` in `tests/launch/failures/test_ending.py`.

**Cost.** Once `sluice-output` is dead, a process that prints outside MPI dies of SIGPIPE. A program in a PID namespace
of its own still learns of its agent's death only by silence.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A program below two
wrappers that was still in `MPI_Init`, with the limit off, printed the cause and ended.
