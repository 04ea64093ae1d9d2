# Short faults of one machine or path add up if the gaps between them are tiny

**Found by.** The developers, who had written it down as a limit. An independent tester showed it on the running system.

**How it showed.** A machine was cut off twice for 7 s, with a gap of up to 3 ms, or of 20 ms where UDP was blocked. The job failed with "was silent for 14.0 s".
In a job of two machines or racks, faults of either count as faults of the one path.

**Cause.** Faults that span 10.9 s count as one unless a question and its answer fit between them. That takes 20 ms, or up to 300 ms on a slow network or without UDP, where dials come every 250 ms.
Links that are silent together share one rate, which takes 5 ms for each. On [an idle link](idle-path-misses-short-gaps.md) the faults must span over 20 s.

**Still open. No rule can close it wholly, but one might narrow it.** A machine decides by its clock and by the packets that reach it. So two runs that lose the same packets end alike.

- In a job of two machines, cut machine 0 off from 0 to 7 s and machine 1 from 6.5 to 13.5 s. Or cut machine 1 off for all 13.5 s. Both lose the same packets, and P6 demands that the first job live and the second fail.
  A cut inside the network leaves no other trace, such as a lost carrier.
- In any job, take one cut of 14 s. Only finitely many packets are sent in it, so near its middle there is an interval with none. Heal the cut for just that interval: now there are two cuts of about 7 s, and the same packets are lost.

**What that proves,** for cuts that leave no trace but lost packets: overlapping cuts of a job's only two machines cannot be told from one long cut, and some gap is always missed. Surviving every cut that heals within 20 s would keep these jobs, and break the other half of P6.

**What it does not prove:** that the gap must be 20 or 300 ms wide, or that two racks of several machines each have no way to tell. Asking more often would narrow the gap, and has not been tried. It is no safe change, since today's rate of dials [already ends jobs in a deep queue](dials-fill-a-deep-queue.md).

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_short_cuts_of_a_jobs_only_two_machines_overlap` and `test_two_short_cuts_with_a_tiny_gap_and_no_datagrams`.

**Review.** A second reader agrees with both arguments, for cuts that leave no trace but lost packets, and machines that have no third party to ask. They cover the first test. The second test's gap of 10 ms is only a matter of how often a link asks, as the entry says;
with UDP allowed it was missed too, in one run. So a gap of any given length stays a bug with a fix left to try.
