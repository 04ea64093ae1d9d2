# A machine that lost power during the join could not join again

**How it showed.** Back up, it was told that its `--node-id` was taken. Machine 0 then began the job with the dead one.

**Cause.** A seat was freed only when its connection closed, and machine 0 never wrote to a guest that was waiting.

**Fix.** When another process asks for a seat, machine 0 asks the holder to answer, and tells the newcomer to call again. A holder that is
silent for 3 s loses the seat, and the job does not begin meanwhile. One that answers keeps it, and the newcomer is refused as before.
The guests' sockets also have keepalive, so a dead machine's seat is free after 11 s even if nobody asks for it.

**Test.** The two tests of lost power in `tests/launch/join/test_series.py`.

**Cost.** One more kind of message in the join. A guest that is cut off for 11 s has to call again, which it does by itself.

**Review.** The reproduction and the tests pass. Beyond that the change was only read. A guest whose seat was freed during a cut learns so by its own keepalive.
