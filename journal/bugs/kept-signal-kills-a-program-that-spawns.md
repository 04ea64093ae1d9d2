# A kept SIGUSR1 killed a program that was starting a child

**Found by.** An independent tester of [the fix to kept signals](kept-sigusr1-kills-the-restart.md), which had left this gap.

**How it showed.** A program called `popen` in a loop before it set its handler, and died of the kept signal in 5 runs of 5.

**Cause.** The C library blocks all signals during `posix_spawn`, and two looks at that passed for a program in `sigwait`.

**Fix.** That mask has signal 32, which no program can block, and never counts. Others block all signals around `vfork`, as Python does. So any mask that also has SIGVTALRM must be seen 25 times in a row.

**Test.** The way `spawn` in `LateHandlers`, in `tests/launch/restarts/test_kept_signals.py`.

**Cost.** A program that blocks all signals and takes them by `sigwait` gets a kept one after 7 to 25 s.
