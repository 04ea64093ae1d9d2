# MPI_Bsend failed although its last message had been received

**How it showed.** A ping-pong with a buffer for one message got `MPI_ERR_BUFFER` now and then, when two other ranks
overflowed a pool.

**Cause.** The program's answer can overtake the protocol's word that the message has been fetched. `MPI_Bsend` looked
for that word once, and gave up.

**Fix.** Before it gives up, it sends `kFlush` to the receivers of all messages in the buffer. Each answers behind
whatever it had to tell, without help from its program. Keeping the two in order on one channel would not have been
enough, since the program can also learn it from a third rank or a file.

**Test.** `e2e.requests.Requests.buffered_send_after_its_receipt`.

**Cost.** Two new kinds of packet. An `MPI_Bsend` that really has no room fails a round trip later, and waits for a
receiver that is paused.

**Review.** The reproduction and the tests pass. 60 jobs of random buffered sends that fill the buffer to the byte, with
receives in random order, had no refusal and no altered message. They had 2 to 5 ranks and pools from 16 KiB, and some a
link of 200 Mbit/s or libfabric.
