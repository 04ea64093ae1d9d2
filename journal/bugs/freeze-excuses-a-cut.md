# A short freeze excused a long cut

**Found by.** Two tests of `fault.fence.OnTheNetwork`, which failed side by side in one run of the suite under ASan: `a_machine_that_is_cut_off_is_blamed_for_its_late_resume` and
`the_report_says_how_long_a_fenced_machine_heard_nothing`.

**How it showed.** One machine of eight was cut off for 7.5 s, and fenced. The reports gave the recovery 664 and 185 ms, and blamed sound machines for stalls of 573 and 106 ms. No message was harmed.

**Cause.** We first took it for a starved host, since those stalls were real. But the strict times were 7.7 s, so the machine that was cut off had been left out as frozen.
Its agent had waited over 20 ms for a core just as the cut healed, and the rule asked only for a freeze before the resume. P3 says that a machine whose network stalls still counts.

**Fix.** An agent adds up how long it has run since the last frame on any link, without the time by which its timer was late. After two heartbeats, which is 500 ms, that silence is a cut.
It is not excused for as long again as the cut lasted, since links come back one by one.

| Other rule | Why not |
|---|---|
| The freeze must cover most of the silence | An idle machine hears nothing for up to 250 ms anyway, so a true freeze of 100 ms would often count. |
| A frozen machine counts until its freeze began | It would change the time of recoveries with no cut in them, and a freeze across the healing would still hide that part of the cut. |

Neither was built at first.

**Test.** `LateResume.AFreezeAtTheEndOfACutDoesNotExcuseTheCut`. On real processes we stopped the machine for 80 ms at a time around the end of a cut of 4 s. Three runs gave 28 to 31 ms before the fix, and 4,043 to 4,058 ms after it.
The two fault tests are unchanged.
`LateResume.AFreezeDoesNotExcuseAShortCutBeforeIt` is the test of the second fix, below.

**Cost.** A machine that freezes soon after a cut counts in full, which makes the time too high and never too low. No record between machines and no decision of a recovery has changed.

**Second fix.** A freeze still excused a cut of under 500 ms before it, or one that spared some links. With a cut of 0.4 s, and a freeze of 1.5 s from its middle, a recovery of 1.7 s was reported as 26 ms.
So the table's second rule now holds as well: a machine that is excused counts until the moment from which its timer proves the freeze. That can add up to 50 ms if it froze just as the recovery began.

The time still trusts each machine's clock, which can [stand still](standing-clock-shortens-a-recovery.md).
