# Short faults that overlap end a healthy job

**How it showed.** Two machines are cut off for 6 s each, with an overlap of half a second. Or one pauses for 9.5 s and the
other is cut off from its fifth second. Or both pause for 7 s in turn, around a reset. No machine is out of reach for 10 s, and
yet the job ends with "was silent".

**Cause.** A link decides at 10.9 s, on nothing but its own silence (`Health::too_silent_at`), although P6 allows 30 s. That
leaves 1.4 s for queues, handshakes and a second fault. Each excuse that has been added puts the verdict off by a rule of its
own, so other errors come late. Most of the open bugs in the verdict have this root.

**Fix.** A silence is fatal at one deadline of 20 s in real time. One that is over 10.9 s but ends sooner is
[judged in hindsight](../../docs/links.md#slow-or-dead): each end leaves out its own pauses and its own short spells of reaching no
neighbour, so neither needs the other's testimony. The deadline is not 22 s, as first proposed, because a survivor's pause of 9.5 s must fit
behind it. A chain of faults with no contact at all until the deadline looks like a death, so [no rule can survive that](chain-of-short-faults-kills.md).

**Test.** `ShortFaults` in `tests/fault/test_verdict.py`, `LinkVerdict` among the unit tests, and the simulator's "two outages".

**Cost.** A machine that stays silent is reported after 20 to 23 s, and not 11. A cut of 11.5 s [is survived](healed-cut-is-survived.md) if the machine that judges it
had a fault of its own meanwhile. A link in doubt pings twice as often.

**What failed on the way.** The simulator found these in the first version. A leaf waited at the job's end for the verdict of a parent that had
left. A parent left after 10.9 s, while two short cuts still kept the last record from its child. The start of a frame that said "I hear nothing"
put the question off, and so hid a one-way cut of 11.5 s. And without UDP, lost handshakes drew a cut of 9.5 s out to 10.9 s.

**Review.** A tester ran about 300 jobs of 2 to 36 machines in network namespaces, with and without UDP. The
reproduction passes. In mid-job, on a network without congestion, no overlap of short faults of two machines ended a
job: cuts, one-way cuts, pauses, unplugged cables, and dropped or refused TCP, also in 28 random chains of six. Every
byte was right. Those that dropped TCP lasted under 16.9 s together; two that lasted 18.4 s did end the job. Cuts and
stops of 11.5 s were fatal there, and replayed or altered pings, pongs, hellos and probes changed no outcome. But a cut
of 13 or 18 s on a fast path was survived while another path of the root was congested, which the old rule had found
fatal.
