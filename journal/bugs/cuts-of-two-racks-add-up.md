# Short cuts of two racks that overlap end a healthy job

**Found by.** A developer who followed up a doubt about [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** Of six machines, 0 and 1 are cut off together for 7 s, and from the sixth second 2 and 3 are. The job ends with "was silent for
13.0 s". So it did with two other choices of racks, in jobs of 6 and 20 machines. `1c29f27` ends the first job too.

**Cause.** In hindsight a machine leaves out only the time in which it reached none of its neighbours in the tree. One that has a neighbour in its
own rack is never that alone, so its link to the other rack sees one fault of 13 s.

**Fix.** A link of the tree that has been cut for 1.5 to 10.9 s tells the whole job when that ends. A long silence leaves out such an outage if the two began or ended
within a second of each other. The news must travel, since a machine whose children are all in the second rack sees nothing short itself. It needs no common clock: news
that a cut has held up arrives just as that cut ends, and so coincides with it too.

A link outside the tree counts its silence from when it sends, and a congested one from when it last asked. For those, any outage that was under way at the start counts.
A tester found both cases, which the first form of the fix had missed.

**Test.** The two `ShortCutsOfTwoRacksDoNotAddUp` tests and `AShortCutElsewhereDoesNotExcuseALongOneAroundIt` in `LinkVerdict`, and `test_cuts_of_two_racks` in `tests/fault/test_verdict.py`,
which `make test-verdict` runs.

**Cost.** A new record, `kOutage`. A fatal cut that heals is told 0.25 to 1 s later. One that begins or ends together with a short cut elsewhere is survived, since it leaves the
same traces as two short cuts of racks.

**Review.** Cuts of 9.3 s, 2 to 9 s apart, were survived by 6 and by 36 machines, with and without UDP. All 24 single cuts and stops of 11.55 s were fatal, one-way cuts too. The first
form of the fix failed for a link outside the tree and beside congestion. With the second form, those 16 jobs ran on.

For a second tester both later reproductions passed, and so did 39 of 40 random pairs of faults with links outside the tree, congestion or no UDP. The other ended on
overloaded cores. The cuts still add up if every machine that could tell of the outage pauses during it, even for 0.7 s, or if the only leaf that could is paused for 3 s as it
ends: so it was in all 9 runs on quiet cores. And a cut of 13 or 15 s outside the tree was survived when it began during another machine's short cut, in 3 of 3 runs.
