# A stray store can change a message in transit

**Found by.** The developers, who had written it down as a limit.

**How it showed.** A program that writes through a bad pointer into a ring or its pool changes the message that lies there, and nothing notices.

**Why it is no bug.** The store is undefined behaviour of the program, in its own address space. The same pointer could change the receive's buffer a
moment later, or any other variable, and no library could notice that. So a checksum would not make such a program's result right. The manual promises
to notice only [stores into the control words](../stray-stores.md), and has always made this exception.

**Test.** `launch.stray_stores` covers the control words, but not a message's data.

**Review.** An independent tester agrees. A program that stores through a bad pointer is not legal, and the promise about stray stores excepts a
message's data. Damage on the network is another matter, and is authenticated.
