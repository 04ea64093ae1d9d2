# A send that was copied before it left cannot be cancelled

**Found by.** An independent tester who checked the manual against the system. The developers knew it of sends that an overflow had held back.

**How it showed.** A rank started 1,500 sends of 8 KiB to another machine, whose pool held them all. None was matched, yet 406 could not be cancelled.
Nor can a send that was started behind an overflow and has since reached the pool. `MPI_Test_cancelled` tells the truth, so nothing is lost.

**Cause.** A send that cannot leave at once is copied while it has no number. Only the copy gets one later. Once the copy has been acknowledged and freed,
`Sender::reopen_handed_over` has nothing by which to name the message.

**Fix.** Every send gets a *serial* at its start, which counts the rank's sends. Its copy and its entry in the pool bear that too, and a cancel names it.
The header had no free byte. But a program's message has no stamp, and an eager one's size needs only half of its 48 bits, which together leave 48.

The search for the same mistake found one more case. If a pool is smaller than an eager message, only the envelope is sent, and the copy gets an id that its request never learns. That copy is now found by its serial too.

**What we decided against.** A pointer from the copy back to its request would have needed no change of the protocol, but a request that is done could then no longer be freed without the lock.
The stamp's 24 bits alone come round after 16 million sends, and a cancel could then remove another message.

**Test.** `all_sends_of_a_burst_that_fits_the_pool_can_be_cancelled` and `a_send_that_was_held_back_can_be_cancelled`, in `mpi.open_bugs.OpenBugs`. `tests/mpi/special/cancels_at_each_stage.c` tries every kind of send at every stage.

**Cost.** A few instructions at each end of an eager message. A cancel that used to fail at once now waits for the answer of the receiver's library.
