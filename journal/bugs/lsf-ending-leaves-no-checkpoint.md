# LSF's way to end a job left no checkpoint

**Found by.** An independent tester, from LSF's manual. No real LSF has been tried.

**How it showed.** SIGINT, or SIGUSR2 at the run limit, killed the ranks long before the SIGTERM that the library waited for.

**Cause.** SIGINT always counted as Ctrl-C, and nothing caught SIGUSR2.

**Fix.** In a job of LSF, a SIGINT that no terminal has sent counts as SIGTERM, and the SIGTERM after it as no second request. There and under Grid Engine, SIGUSR2 asks for a last commit. Ranks and their wrappers start with those signals ignored. See [the design](../announced-ends.md).

**Test.** `launch.announced_ends.Signals`.
