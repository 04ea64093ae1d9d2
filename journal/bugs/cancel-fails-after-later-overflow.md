# A send in the pool cannot be cancelled after a later overflow

**Found by.** An independent tester who checked the manual against the system.

**How it showed.** A short send lay unmatched in its receiver's pool. Later messages of its sender overflowed the pool, and were all received.
A cancel of the first then failed. `MPI_Test_cancelled` said so and the message could be received, so nothing was lost. With a pool that does not overflow, the cancel succeeds.

**Cause.** `Sender::reopen_handed_over` gives up once the channel's generation has changed. `SendQueue::rewind` changes that at every rejection, also for
the messages that were accepted before it.

**Fix.** A cancel names its message by [a number that no rejection changes](cancel-fails-after-a-burst-without-overflow.md).

**Test.** `mpi.open_bugs.OpenBugs.a_send_in_the_pool_can_be_cancelled_after_a_later_overflow`.

**Cost.** That of [the same fix](cancel-fails-after-a-burst-without-overflow.md): a few instructions at each end of an eager message.
