# Half an answer passed for none

**Found by.** A tester who tried to break the fix of [long-cut-joins-the-next-job](long-cut-joins-the-next-job.md), by reading it.

**How it showed.** Only in a unit test. It would take a roster that is longer than the socket's buffer, and a machine 0 that exits before it has written the rest.

**Cause.** A guest took a hang-up as proof that its job had not begun, even in the middle of the roster. It was then free to join the next job of a series.

**Fix.** Only a hang-up between two messages releases it.

**Test.** The unit test `Join.AHangUpInTheMiddleOfAnAnswerDoesNotReleaseAGuest`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** The change was read, and its unit test passes. No cut roster was made on real processes.
