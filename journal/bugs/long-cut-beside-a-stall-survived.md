# A cut of 11.5 s that heals is survived beside another short fault

**Found by.** The simulator, in seed 75849. It came with the fix of [short-faults-add-up](short-faults-add-up.md).

**How it showed.** One of three machines was cut off for 11.5 s, while a connection was stalled for a second or two. The job went on and
finished with the right results, where P6 demands that it fail. Seeds 548401 and 825284 are alike.

**Cause.** In 548401 the root's other link was the stalled one, and the half second before it asked passed for a fault of the root's own. In 75849 the cut was one-way, and a frame from
before it was held up for 1.9 s, so the root's silence began that much later.

**Fix.** The first half second of a spell without contact no longer counts, and a link of the tree that has never had a datagram dials as soon as it is in doubt. A frame is no sign of
life if those that come with it say that the peer has heard nothing since.

**Still open** for seed 825284, where such a late frame comes alone, after 1.3 s. It splits the root's cut into two short ones, just as a frame does that slips through a gap between
two cuts, which must be survived. A cut that lasts is still fatal.

**Test.** `fault.verdict.Simulated.a_long_cut_beside_a_stall_is_fatal`. `a_long_cut_is_fatal_although_a_frame_comes_late` there is expected to fail.

**What failed on the way.** For a while the simulator drew no stalls beside such a cut, which left the other promises unchecked in those jobs. And counting only spells of under 10.5 s as
short ended a healthy job in seed 1465711, since a paused neighbour's kernel is dialled only once a second.

**Review.** The two seeds pass. On the real system, 24 cuts and stops of 11.55 s were all fatal, among them one-way cuts of the root and of a leaf, but none had a stall beside it. Of some 400 random
jobs with short faults, none was ended in a way that points to this fix.
