# `sluice status --stacks` cut a rank's system calls short

**Found by.** An independent tester of crashes and diagnosis.

**How it showed.** A `write` of 1 MiB returned after 64 KiB, and `epoll_wait` failed with `EINTR`.

**Cause.** `PTRACE_INTERRUPT` wakes a call as a signal does.

**Fix.** No rank is interrupted. One that sleeps is read as it lies, and one that runs is stopped by a timer that counts only its time in user mode. [The journal](../stacks.md#a-look-that-changes-nothing) has the options.

**Test.** `test_no_system_call_is_cut_short` and `test_a_rank_that_never_sleeps_shows_its_function` in `tests/status/test_stacks.py`.
