# Buffered sends that fit the standard's model were refused

**How it showed.** The fifth of five sends got `MPI_ERR_BUFFER`, although they fit the standard's circular queue.

**Cause.** A message was put behind the highest address in use, and not behind the newest message. That split the free
room.

**Fix.** Messages are placed in a circle, and past older ones where the model would give up. Where a message lands still
depends on when we learn that others have left. So if there is room enough, but not in one piece, the message is kept on
the heap. A send is now refused only if the sum does not fit.

**Test.** `e2e.requests.Requests.buffered_sends_that_fit`.

**Cost.** At worst as much heap as the attached buffer has, which [the memory sum](../../docs/memory.md) lists.

**Review.** The reproduction and the tests pass. 60 jobs of random buffered sends that fill the buffer to the byte, with
receives in random order, had no refusal and no altered message. They had 2 to 5 ranks and pools from 16 KiB, and some a
link of 200 Mbit/s or libfabric.
