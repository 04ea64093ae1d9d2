# A program that relies on unlimited buffering blocks

**Found by.** The developers, who had written it down as a limit.

**How it showed.** A program that sends more than the pool and the send limit hold, before anyone receives, blocks for ever.

**Why it is no bug.** P5 demands that a send blocks rather than exceed its limit, and P2 is only for programs that do not rely on buffering. MPI calls the others unsafe, and lets any
standard send wait for its receive. No library with bounded memory can finish them all. The deadlock is announced, which
`status.deadlock.Deadlock.too_little_buffering_is_said_once_and_ends_nothing` checks.

**Test.** `status.deadlock.Deadlock.too_little_buffering_is_said_once_and_ends_nothing`.

**Review.** A second reader agrees with this argument, and ran nothing for it.
