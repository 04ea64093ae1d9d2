# A long cut of a fast path is survived while another path is congested

**Found by.** A tester who tried to break [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** Machine 1 streams to machine 0 over 256 kbit/s. Machine 2, which has a fast path, is cut off for 13 or 18 s. The job goes on, and nobody gets an
error. `1c29f27` ends it after 10.8 s. A cut that lasts until the deadline is still fatal.

**Cause.** `Hindsight` went by the congestion of the whole machine, although this link's own answers were prompt. And a congested link asks only every 5 s, so the
machine took the time between two answers for a spell in which it had been cut off itself.

**Fix.** A link that has met no queue of its own, and whose answer takes under 10 ms, judges its silence as usual, less the time between its pings. Bytes that arrive from
a neighbour count as contact.

**Test.** `test_a_long_cut_while_another_path_is_congested` in `tests/fault/test_verdict.py`, which `make test-verdict` runs.

**Cost.** None was measured. Where the machine's only other neighbour is congested, gaps in its traffic still explain up to a few seconds, so a cut of just 11.5 s may be survived.

**What failed on the way.** Adding the queue's length to every gap explained 2.4 s of the 2.1 s by which the test's cut is too long. It is now added only to gaps of over 1.5 s.
