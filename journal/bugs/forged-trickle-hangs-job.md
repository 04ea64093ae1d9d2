# A forged header and four bytes a second stalled a job for hours

**How it showed.** Someone on the path replaced a short frame by the header of one of 264 KiB, and trickled filler. The job neither
moved nor failed.

**Cause.** A receipt counts bytes whose tag has not come yet, and the sender took any growth of that count for movement.

**Fix.** The sender believes no count beyond the length of its oldest unacknowledged frame. The connection then counts as stuck, and
is replaced. Up to that length, forged bytes gain nothing over the genuine ones released as slowly, which no end can tell from a slow
network.

**Test.** `LinkStrangers.TrickledBytesAreNotTakenForOursMoving`.

**Cost.** None.

**Review.** The reproduction passes, in 33 s. Beyond that the change was only read.
