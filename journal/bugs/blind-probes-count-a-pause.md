# Probes to a paused peer counted as failed

**Found by.** A tester who tried to break the fix of [shallow-congestion-kills](shallow-congestion-kills.md), which brought it.

**How it showed.** Without UDP, just after congestion, a machine lost long packets for 9.3 s and was then stopped for 9.3 s. The healthy job ended in 2 of 2 runs.

**Cause.** The paused machine's kernel answered each probe promptly, which showed room, and each failure let the next probe go.

**Fix.** Such a probe counts only within 1.5 s of an answer from the peer itself, which a link on a fast path asks for twice a second while it probes.

**Test.** `LinkVerdict.ProbesDoNotFailForThePeersPause`.

**Review.** The reproduction passes, twice. Nothing else was aimed at this fix.

A second tester ran 66 pairs of overlapping faults of 9.3 s during or just after congestion, with and without UDP: pauses, cuts, and the loss of long packets or of TCP.
Pairs that are [known to add up](faults-of-tcp-add-up.md) were left out. Every job ran on.
