# Some jobs cannot be restarted

**Found by.** The developers, who had written it down as a limit.

**How it showed.** There is no restart once rank 0 has read over 64 MiB of input or if the front's host is lost, and with `--join` and `--restarts` input from a pipe fails the job.

**Why it is no bug.** [The manual](../../docs/restarts.md) promises restarts with just these conditions. Input that cannot be given again would make the next attempt compute something else, and keeping all of it
would break P5. The front is what decides on restarts; with `--join` there is none, and any machine may be lost. In each case the job fails as P6 says, and does not pass for a success.

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees with this argument, and ran nothing for it.
