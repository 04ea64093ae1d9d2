# Two short refusals add up in a start, or with no silence limit

**Found by.** An independent tester of the failure detector's fixes. `bed7af62` fails such a start too.

**How it showed.** As the links came up, machine 2 refused machine 1 twice for 3 s, and machine 1 was cut off or stopped for the 9 s between. The start failed with "refused connections for 13.0 s".
With `--silence-limit off`, refusals of 2 and 3 s around a cut of the dialer of 22 s ended a running job. Without the second refusal, both jobs lived.

**Cause.** [The rule for gaps between refusals](refusals-add-up-across-a-pause.md) was missing in two places. `FirstContact` kept a run of refusals of its own,
and `Health::on_refused` took a peer for gone by the whole length of the run, gaps included.

**Fix.** One class, `link/health/refusals.h`, now keeps every run of refusals and leaves its gaps out. How much it may leave out grows with the silence limit.

**Test.** `LinkVerdict.RefusalsAroundACutDoNotAddUpInAStart` and `RefusalsAroundACutDoNotAddUpUnderARaisedLimit`, and
`test_two_short_refusals_of_a_first_dial_around_a_cut_of_the_dialer` in `tests/fault/test_false_alarms.py`.

**Cost.** If the dialer is cut off or paused in a start, a dead agent is told up to 10.9 s later. The refusals on both sides of a gap still count together, so two that fill 10.9 s are [a chain](chain-of-short-faults-kills.md).

**What failed on the way.** At first only 250 ms of each gap counted, under any limit. A tester showed that with the limit off, a dead agent behind a deep queue was then untold after 100 s, where it had taken 31 to 36.
Now up to 5 s of a gap count under a raised limit. `LinkVerdict.RefusalsThatAreFarApartTellOfADeathEvenWithNoLimit` tests that.
