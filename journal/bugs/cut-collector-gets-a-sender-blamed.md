# The report blamed a sender for a collector that was cut off

**Found by.** A tester who tried to break the fix of [report-blames-a-sound-machine](report-blames-a-sound-machine.md).

**How it showed.** A machine was cut off for 3 s, and meanwhile one of its ranks overflowed another. The summary said that a sound machine, which had sent it one message,
had held the recovery up for 2 s. No message was harmed.

**Cause.** Nobody waits for an alert, so nobody measured its delay. The collector did measure how late the sender's data came.

**Fix.** If the alert took most of a recovery's time, that counts as a delay on the link of the machine that overflowed first.

**Still open** if both roots were cut off instead. The alert is just as late then, and the sound machine that overflowed is named.

**Test.** `fault.fence.OnTheNetwork.a_collector_that_is_cut_off_is_blamed_for_its_late_alert`. `the_collector_is_not_blamed_for_roots_that_are_cut_off` there is expected to fail.

**Cost.** None.

**Review.** The reproduction and the test pass. Of seven machines, the right one was named when the collector was cut off for 3 or 6 s, or any of five others for 3 s. With machine 0 and one
more cut off, one of those two was named, unless the other was the second root. Then the collector was named, in 3 of 3 runs. `1c29f27` names stalls of a few milliseconds there.
