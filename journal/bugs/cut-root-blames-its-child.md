# A root that was cut off got a sound machine blamed

**Found by.** A tester who tried to break the fix of [cut-collector-gets-a-sender-blamed](cut-collector-gets-a-sender-blamed.md).

**How it showed.** Machine 0 of seven was cut off for 3 s, and meanwhile one of its ranks overflowed another. The summary said that machine 4 had held the recovery up for 2 s. The second root
got a sound machine blamed in the same way, and both did at `1c29f27` too. And with machines 1 and 3 of four cut off, that fix blamed machine 0. No message was harmed.

**Cause.** A root's own alert is never late. It stops at once, and counted each child's delay from then, though the stop had not got out. In the second case, machine 0 took two silent children for proof that
it was cut off itself, and one of them was the collector.

**Fix.** A child's delay counts from when its parent first knew that any other machine had stopped. A root that had to wait for that names its own link. A job of two machines is left as it was, since nothing tells which is
cut off. Machine 0 needs four children, not three, to blame itself for a late alert.

**Test.** The two tests of `fault.fence.Blame`.

**Cost.** If both roots of four machines are cut off, the stall is an `alert`, and no longer names machine 0. No record and no decision of a recovery has changed.

**What failed on the way.** Nothing. A parent that is cut off together with the collector [can still name a sound child](cut-parent-blames-a-sound-child.md).

**Review.** The reproduction and both tests pass. While machine 0 overflowed itself, one machine was cut off for 3 or 6 s: machine 0, 1, 3 or 6 of seven, machine 0 of four, or machine 1 of three. That one was named each time.
By reading, the new time goes only into the report's `stall`.
