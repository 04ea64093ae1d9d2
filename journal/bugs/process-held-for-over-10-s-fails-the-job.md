# A process that is held for over 10 s fails the job

**Found by.** The developers, who had written it down as a limit.

**How it showed.** A job fails if a process is held in a debugger or suspended for over 10 s, or if an agent waits that long for its own code from a hung file server.

**Why it is no bug.** Each of these processes is stopped for longer than the silence limit, and P6 then demands the error. Its peers cannot tell it from one that will never answer.
`--silence-limit` moves the limit for those who know better.

That a slow file system is only delay is [a rule of the file calls](../../src/mpi/files/README.md), during which a rank goes on answering. An agent that cannot run its code
relays nothing. Installing Sluice on a local disk avoids that.

**Test.** `launch.silence_limit`.

**Review.** A second reader agrees with this argument, and ran nothing for it.
