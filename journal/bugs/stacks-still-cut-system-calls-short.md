# `sluice status --stacks` can still cut short a call of a rank that computes

**Found by.** An independent tester of [the first fix](look-at-the-stacks-cuts-system-calls-short.md).

**How it shows.** In two ways, both in a rank that is not asleep when it is looked at:

1. A rank whose children end every 4 ms had a write to a pipe come back short in 6 of 39 looks. A `getrandom` of 4 MiB, which is busy in the kernel, did in all 33.
2. A rank that blocks signals for a moment, and then waits in `epoll_pwait`, had `EINTR` in 13 of 19 looks.

**Cause.** The kernel drops an ignored signal only if the thread is not traced, and a running rank is traced for up to 1 s. And the timer's SIGURG stays pending if it comes while it is blocked.

**What was tried.** [The first fix](../stacks.md#a-look-that-changes-nothing) replaced the interrupt, which cut every such call, by this. A handler that the timer runs, and that sleeps while its stack is read, would need no tracing and cure the first way; it was not built. The second needs a sample without a signal, and Debian forbids `perf_event_open` to users. What is left is to give no stack for a rank that computes.

**Test.** Expected to fail: `tests/reproductions/stacks-still-cut-system-calls-short`, in `make test-open-bugs`.
