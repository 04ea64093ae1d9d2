# A parent that is cut off with the collector gets a sound machine blamed

**Found by.** The author of the fix of [cut-root-blames-its-child](cut-root-blames-its-child.md), by reading. It was then shown on the running system.

**How it showed.** Machines 0 and 7 of eight were cut off from the rest for 7.5 s, but not from each other, and machine 7 overflowed. The report's `stall` named the link of machine 6. With the second root
in place of machine 0, it named machine 0. No message was harmed.

**Cause.** The parent hears of the stop in time, from the collector, so it takes its own network for sound. It then names the child whose answer came last.

**Fix.** A cut looks the same from both sides, so the report names the smaller one. A root counts the machines that it has heard of, and the silent ones whose parent it has heard of. If those outnumbered these for most of the recovery, and for over 0.5 s, it takes the whole wait on itself.
Any other parent blames its children only for the time since it heard from above.

**Test.** `test_a_root_that_is_cut_off_with_the_collector_blames_no_sound_child`, and the same for the second root, in `tests/fault/test_fence.py`. No run has shown the bug with a parent that is no root: in three, the report named the collector.

**What failed on the way.** At first all silent machines were counted. A tester cut off machine 1 and the second root of 33, which hid half of the job, and the sound machine 0 was named.
`test_machine_0_is_not_blamed_for_a_silent_child_that_hides_half_of_the_job` fails with that rule. The next rule [missed a root in a small rack](rack-cut-blames-a-sound-machine.md).

A front does not have this mistake. It hears each keeper directly, so no machine hides another: see `FrontsBlame.MachinesBelowOneThatWasCutOffDoNotCountForItsSide`.

**Cost.** If most machines are cut off at once, or nearly all children of a root while the other root is silent too, the report names a root. So it does [if all of machine 0's children are](rack-of-all-roots-children-blames-machine-0.md).
