# Cuts of two racks still added up if their witnesses paused

**Found by.** A tester who tried to break the fix of [cuts-of-two-racks-add-up](cuts-of-two-racks-add-up.md).

**How it showed.** Two racks were cut off in turn for 9.3 s. If both ends of the only link that met one cut stopped for 0.7 s during it, the job ended, in 9 of 9 runs.

**Cause.** A link told of no outage after any pause of its own machine. And if one end slept through the end of the cut, the other took the whole silence for that pause.

**Fix.** It tells of one if it was awake for 1.5 s of the silence. It also does as soon as the peer's kernel answers a dial, if earlier dials have gone unanswered, which they never do in a mere pause.

That left two cases: the news waits in a machine that sleeps, or the witness's pause begins before the cut. Now each machine with a silent link also [calls witnesses](../witnesses.md) outside the tree, and tells of the outages that it sees there.
Where none can be called, this is a part of [chain-of-short-faults-kills](chain-of-short-faults-kills.md), which is open.

**What failed on the way.** Taking such a pause off the outage's length let a tester's cuts of 11.5 to 18 s be survived in 11 of 11 runs, and did not cure that case either. It was undone, and `test_a_pause_over_the_end_of_a_long_cut_does_not_excuse_it` fails with it.

**Test.** `LinkVerdict.AWitnessThatPausesStillTellsOfACutButNotOfItsPause` and `ACutIsToldOfAlthoughThePeerSleepsThroughItsEnd`, and `test_cuts_of_two_racks_whose_witness_sleeps` in `tests/fault/test_verdict.py`.
For the last two cases, `Witnesses.ShortCutsOfTwoRacksDoNotAddUpWhileTheTreeSleeps`, and `LongChains` in `tests/fault/test_verdict.py` (only in `make test-verdict`). The reviews below are older than their fix.

**Cost.** A machine with a link that has been silent for 1 s sends five [calls](../witnesses.md) every 100 ms. No other cost was recorded.

**Review.** Of the first half of the fix: three of the four original cases now run on. Stops of 11.5 s stayed fatal beside a neighbour's pause, and so did cuts of 11.5 and 13 s with a pause in their middle. It found two faults, of which the second has since been undone.

- The fourth case still ends a healthy job, in 5 of 5 runs. There the witness is stopped from 8 s on for 3 or 5 s, and so wakes well after its cut has healed. By reading, its outage then seems to begin too late.
- The allowance for a pause at the very end was a new bug. If one neighbour in the tree is stopped for 1.5 to 9.2 s, until just after a cut of 11.5 to 18 s has healed, it tells of a short outage, and
  that excuses the cut for everyone. The job went on in 11 of 11 runs, and had ended in 7 of 7 before this fix. Without that allowance all seven ended again, and the three cured cases stayed cured.

After the undoing, a cut of 11.5 s and one of 18 s, each with a pause over its end, ended the job on all five machines within 19 s.

A second review, of the telling by a kernel's answer: the fourth case now runs on, with a stop of 3 or 5 s and also without UDP, and those two long cuts stay fatal. Two variants still end a healthy job, as they did before:

- The root is stopped in place of the leaf, until 1.7 s or more after the first cut has healed (9 of 9 runs). By reading, the news waits in the root, and an outage is dated by when its news arrives.
- The leaf's stop begins over a second before the first cut (7 of 8 runs), even if it ends before that heals. By reading, the root takes the whole silence for that pause.
