# A limit on bursts of UDP hides a dead path

**Found by.** A tester who tried to break the fix of [shallow-congestion-kills](shallow-congestion-kills.md), which brought it.

**How it showed.** On a fast, idle network a firewall passed only 10 datagrams at once. A path that dropped long packets was then not reported within 45 s, where it had been after 17.

**Cause.** The firewall cut every train short, which passed for a full queue.

**Fix.** Such a firewall counts packets, and a queue that drops only long packets counts bytes. So where answers are prompt, a train that was cut short is followed by one of the same length in half as many wagons, twice as long.
The firewall lets that pass, and the queue has no more room for it than before.

**Cost.** None that we could measure. Healthy jobs ran on in 12 of 12 runs behind floods of 1.5 to 3 times a cable's rate: with queues of 2 and 4 KB, of 4 and 8 packets, and of 12 KB with jumbo frames. So did two behind this limit whose long packets were dropped for 9.5 s.
A limit that counts UDP's bytes, or whose burst is too few wagons of a length that the path passes, [still hides the path](dead-path-behind-a-deep-queue.md).

**What failed on the way.** At first a train without a report was followed by short wagons again. But a train that just fitted left the firewall no allowance for its report, so the path stayed hidden in 9 of 12 runs.
Now the next length follows. The runs of healthy jobs above were made before that change. After it, one more run of each flood ran on, but for the one with jumbo frames, which [often fails without this fix too](jumbo-flood-kills.md).

An earlier fix was undone: a probe whose handshake took under 2 ms needed no train. It ended healthy jobs, as the review tells. To a train of short wagons, such a firewall looks just like a
full queue on a fast cable, or like a policer, behind which a second tester saw that fix end 7 of 11 healthy jobs.

**Test.** `LinkVerdict.ALimitOnBurstsOfDatagramsDoesNotHideADeadPath`, and `test_a_path_passes_no_data_behind_a_limit_on_udp` in `tests/fault/test_verdict.py`.
`LinkVerdict.AFullQueueOnAFastCableIsOnlyDelay` fails with the earlier fix.

**Review of the earlier fix.** The reproduction passed with the rule that a handshake under 2 ms needs no train. But a full queue on a fast cable is shorter than that: behind other people's traffic in 2 KB
at 10 Mbit/s, or 12 KB at 60 Mbit/s with jumbo frames, that rule ended healthy jobs in 5 of 6 runs. Without it all three settings ran on.

Once the rule was undone, the second tester's jobs behind a policer ran on, in 4 of 4 runs, and the reproduction showed this bug again. A limit of 300 packets a second of
any kind, in bursts of 20, hid the dead path too.
