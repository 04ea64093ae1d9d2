# Short cuts of an idle path ended a healthy job

**Found by.** A tester who tried to break the fix of [idle-path-cut-told-late](idle-path-cut-told-late.md), which caused it.

**How it showed.** An idle path was cut several times for under 10 s, with gaps of 60 ms. The job ended with "was silent for 27.5 s". A busy path survives the same cuts.

**Cause.** An idle link asked only every 250 ms, so no question fell into a gap.

**Fix.** For the last 10.9 s before its deadline, an idle link asks as often as a busy one. If all the cuts are short, that stretch has a gap. Such links share a rate of their own, so they never slow the questions of a busy link.

**Test.** `IdlePath.ItFindsGapsAsShortAsABusyLinkDoes`.

**Cost.** Up to 200 pings or dials a second for each machine, once an idle path has been silent for 16.6 s. If many idle paths of one machine are cut together, each asks less often, and [the gap that it can miss](faults-with-short-gaps-add-up.md) is 5 ms for each of them.
