# A cut of 11.5 s that heals is survived beside another short fault

**Found by.** The simulator, in seed 75849. It came with the fix of [short-faults-add-up](short-faults-add-up.md).

**How it showed.** One of three machines was cut off for 11.5 s, while a connection was stalled for a second or two. The job went on and
finished with the right results, where P6 demands that it fail. Six more seeds were alike, for four different reasons.

**Cause.** In 548401 the root's other link was the stalled one, and the half second before it asked passed for a fault of the root's own. In 75849 and 1067190 the cut was one-way, and a frame from
before it was held up, so that a silence began late. In 436301, 825284 and 2275007 the ping with which a link begins came before the peer knew its sender. A stranger played it back during the cut, and
its pong passed for a late answer. In 966562 the cut split a frame, whose rest came in two reads and so seemed to have crawled in steadily.

**Fix.** The first half second of a spell without contact no longer counts, and a link of the tree that has never had a datagram dials as soon as it is in doubt. A frame is no sign of
life if those that come with it say that the peer has heard nothing since. The
pong to a link's first ping is no answer. A frame that stood still for 2.5 s has not come in steadily.

**The checker was wrong** in seeds 1067190, 3108848 and 4419853, where the late frame comes alone. The machine was not out of reach for 11.5 s there. The checker now counts a cut that heals from the last
stalled frame that crosses it. Our first try excused only frames from before the cut, and left 3108848 failing: its stall begins 0.04 ms after the cut. So a frame counts if it was due within one heartbeat
(250 ms) of the cut's start, when its sender cannot yet have missed anything. Of the eleven other seeds that the tests keep for long cuts and stalls, the rule also excuses 75849, and no other. A cut that lasts is still fatal.

**Test.** The tests named `a_long_cut_...` in `fault.verdict.Simulated`. `a_cut_counts_from_the_last_frame_that_crosses_it` has the three seeds.

**What failed on the way.** For a while the simulator drew no stalls beside such a cut, which left the other promises unchecked in those jobs. And counting only spells of under 10.5 s as
short ended a healthy job in seed 1465711, since a paused neighbour's kernel is dialled only once a second. Distrusting late frames once a link had had to ask cured
the last seed, and five million then passed. But it [ended healthy jobs](burst-before-a-short-cut-kills.md), and was undone.

**Review.** Of the first two causes: their seeds pass. On the real system, 24 cuts and stops of 11.55 s were all fatal, among them one-way cuts of the root and of a leaf, but none had a stall beside it. Of some 400 random
jobs with short faults, none was ended in a way that points to this fix.

A second review, with that distrust, found that **it ended healthy jobs more often.** Other traffic filled a queue of 2 or 3 s, and 2 to 4 s later the cable was cut once for 9.4 s. That ended 22 of 60 jobs, and 5 of 60 before the fix.
The cause is the rule that a link which has had to ask wants an echo: of 40 such jobs, 19 were ended with it and 7 without. Without the cut, or without the traffic, none was.

The four tests pass. With UDP, 16 of 18 cuts of 11.55 s beside a stall of TCP were fatal; the other two were one-way cuts of the root. One of those two cases was repeated, and survived in 1 of 6 runs, against 6 of 6 before the fix.
Without UDP, where such a stall is a short cut elsewhere, 11 of 18 were fatal.

A third review, once the distrust was undone, found that the open part is common on the real system. Of 24 one-way cuts of 11.55 s that began during a stall of TCP of 1.5 or 2 s, 16 were survived, and 14 at `02b6347`. Six two-way cuts were all fatal.
