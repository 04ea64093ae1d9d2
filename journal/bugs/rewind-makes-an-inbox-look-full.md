# An empty inbox looks full while its reader rewinds it

**Found by.** A reader of `PacketRing::rewind`, who feared a lost wake-up. No failure was seen.

**The window.** The reader moves the tail to the ring's start, and then the head. A writer that looks in between finds no room.

**Why it is no bug.** `Segment::reserve` sets `inbox_has_waiters` and then tries again, and all of these accesses are sequentially consistent. A writer therefore waits only if
its flag was set before the head moved, and the reader looks at the flag after that. This is the same handshake as for an inbox that was really full and has just been read.
One path reads without that look, while writers are told to hold back. There a rewind is no different from the pops before it, whose waiters are woken in the reader's next round.

This rests on reading. No trial has held a reader in the window.

**Test.** None of its own, since nothing was changed.

**Review.** Agreed, by an independent tester who read the code too, and ran no trial either. The head's store in `rewind` and the flag's load in `on_inbox_read` and `wake_inbox_waiters` are sequentially consistent, so a writer whose second try
fell into the window is seen. The agent rewinds outboxes as well, which the entry leaves out; `awaits_outbox_room` has the same handshake. On the path without a look, the window gives no state that a full inbox does not give.
