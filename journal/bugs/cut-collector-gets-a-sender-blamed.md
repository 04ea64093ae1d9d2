# The report blamed a sender for a collector that was cut off

**Found by.** A tester who tried to break the fix of [report-blames-a-sound-machine](report-blames-a-sound-machine.md).

**How it showed.** A machine was cut off for 3 s, and meanwhile one of its ranks overflowed another. The summary said that a sound machine, which had sent it one message,
had held the recovery up for 2 s. No message was harmed.

**Cause.** Nobody waits for an alert, so nobody measured its delay. The collector did measure how late the sender's data came.

**Fix.** If the alert took most of a recovery's time, that is its stall. Who held it is known in one case only. Machine 0 gets a digest from each child every second, so if it has four or more
and heard from nobody but the other root for 1.5 s, and for most of the alert's time, it was cut off, and is named. Otherwise the stall is of the new kind `alert`, and the summary says only that the alert from the collector was slow to reach a root.

**Test.** In `fault.fence.OnTheNetwork`: `a_collector_that_is_cut_off_is_blamed_for_its_late_alert`, `the_collector_is_not_blamed_for_roots_that_are_cut_off` and
`an_alert_that_is_held_on_its_way_is_no_machines_stall`.

**Cost.** The report's `stall` has a fourth `kind`. No record between machines has grown, and no decision of a recovery has changed.

**What failed on the way.** The first fix put every late alert down to the collector's link, and so blamed a sound machine when both roots were cut off. The review below is of that fix.

**Review.** The reproduction and the test pass. Of seven machines, the right one was named when the collector was cut off for 3 or 6 s, or any of five others for 3 s. With machine 0 and one
more cut off, one of those two was named, unless the other was the second root. Then the collector was named, in 3 of 3 runs. `1c29f27` names stalls of a few milliseconds there.

**Review of the second fix.** Both reproductions pass. Of eight machines, a cut root was named when the two were cut off together for 8 s, apart, only inwards, or with the second healing first, and when both were frozen.
A cut of 1 s and a tree of radix 2 gave an `alert`, as did a cut collector among 4, 6 or 13 machines. But [a collector that is itself a root got a sound machine blamed](cut-root-blames-its-child.md), and so did two cut machines of four.
The table of kinds in operating.md lacked the new one.

**A third fix.** At bb634214, at a load of over 100, `the_collector_is_not_blamed_for_roots_that_are_cut_off` failed once: the report gave the stall as the collector's alert, and not as a root's link.
48 reruns passed. Machine 0 had been fenced, so we first guessed that its account came too late for the report. That was wrong.

Links come back one by one. The alert reached the second root first, which stopped and resumed machine 0 before that had heard from any other machine. But machine 0 noted a quiet spell only when a record ended it,
so at its resume it knew of none. Now a spell that still lasts counts too.

Healing the second root 1 s before machine 0 forces that order. The collector was then named in 3 of 3 runs, and with the fix in none of 3. The unit tests `LateAlert` keep the case.
