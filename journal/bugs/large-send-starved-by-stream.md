# A large send never ended beside a stream to the same rank

**How it showed.** At 1 Gbit/s, a send of 200 KB whose receive was posted did not complete for as long as its rank went
on sending short messages to the same peer. A cancel waited in the same way.

**Cause.** `Sender::emit` came to the chunks and the requests only once the queue of messages was empty, and `MPI_Send`
refilled that queue faster than the link drained it.

**Fix.** The requests go first, since only one of each kind can be due. Messages and chunks then take turns: whichever
has had room goes second the next time. Putting chunks first would only have let a series of large sends starve the
messages.

**Test.** `e2e.turns.SlowLink.*` on a throttled link, and `NarrowPaths.*` among the unit tests.

**Cost.** A stream now shares the link with a large message that used to wait for it.

**Review.** The reproduction and the throttled tests pass. 33 jobs of random traffic on a link of 200 Mbit/s lost
nothing and did not hang, but they did not measure fairness. The new order within a channel was read for a packet that
could stay due unnoticed, and none was found.
