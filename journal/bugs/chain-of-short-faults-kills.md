# Short faults that leave two machines no contact end a healthy job

**Found by.** The developers, who recorded it as the rest of a bug that they had fixed (b112f03e).

**How it showed.** It is what remained of [short-faults-add-up](short-faults-add-up.md). Machine 0 is cut off for 8 s, then machine 2, and then machine 0 again, with overlaps of half a second.
The job ends after 20 s. In a job of two machines, overlapping cuts of 7 s of each end it too. No machine is cut off for 10 s by its own fault.

**Cause.** A link sees only its own silence. A chain that allows no contact until the deadline of 20 s looks like a death. Faults of one machine or one path look like one long fault, unless the gap between
them has room for a question and its answer. With only two machines or racks, a cut of either is a cut of the same path.

**Fix, in part.** A machine with a silent link [calls witnesses](../witnesses.md). If it has come back from a fault of its own meanwhile, its deadline counts from when any of them last heard the suspect.

**Still open** if the chain lasts over 26.4 s, and where no witness can be called: without UDP, for 20 s after congestion, and during a start. There [a missed gap](judges-cut-joins-two-short-faults.md) and
[cuts of two racks beside a pause](paused-witness-tells-no-outage.md) still add up too. Calling witnesses over TCP has not been tried. With two machines
[no rule can keep both halves](faults-with-short-gaps-add-up.md) of P6.

**Test.** `Witnesses.ThreeShortCutsOfTwoNeighboursDoNotAddUp`, and `LongChains` in `tests/fault/test_verdict.py` (only in `make test-verdict`).
Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_three_short_faults_leave_two_machines_no_contact_without_datagrams`.
