# Messages and figures can be read by others

**Found by.** The developers, who had written it down as a limit.

**How it showed.** Messages and status figures are not encrypted, `--metrics` asks for no secret, and with `verbs` a stranger on the fabric may read pieces of pending large messages.

**Why it is no bug.** P7 promises that nobody can join a job or inject or alter a message, and says that messages are not encrypted. It said the same at `bd9037a`. Reading does none of those things.
The metrics are off by default, and on loopback unless a host is given. On a fabric only copies are exposed, and none of the program's memory.
That a stranger there can also end the job does break a promise, and [is open](stranger-on-the-fabric.md).

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees with this argument, and ran nothing for it.
