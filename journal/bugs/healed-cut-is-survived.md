# A long cut that heals is survived where it looks like short faults

**Found by.** The developers, as the cost of two fixes.

**How it showed.** It came with the fixes of [short-faults-add-up](short-faults-add-up.md) and of [the cold start](../cold-start.md). A path is cut for 13 s while both of its machines pause for 6 s. Or it is cut for 15 s from
before the job's links are up. The job goes on, where P6 demands that it fail.

**Cause.** A machine leaves its own pauses and cuts out of a peer's silence, and allows for short cuts elsewhere and for queues. Before all links are up, a cut looks like a path that is slow to open.
So a cut or stop of 11.5 to 20 s that ends may be survived if, meanwhile or just before, there was another fault, congestion, [a late frame](long-cut-beside-a-stall-survived.md) or a round trip of over 0.3 s.

**Still open. For one case it is shown that a fix would end healthy jobs that live today.** Let both machines pause from 3 to 9 s of a cut of 13 s. Meanwhile only their kernels send, and ever more seldom. In two captures, the longest time without a packet from either was 0.92 and 0.96 s.
Heal the cut for just that time. There are then two cuts of under 9 s, nearly a second apart, and the same packets are lost. So whatever a machine asks its kernel on waking, a rule that ends the first job ends this one too.
A plain cut has such a twin as well, but only with [a gap of under 20 ms](faults-with-short-gaps-add-up.md). The fix would thus make that bug nearly fifty times as wide during pauses, to end a job whose results are right. It was not built.

**For the other cases that is not shown, and fixes are left to try.** They have such twins for the link that judges, but another machine might tell them apart. [Congestion elsewhere](congestion-elsewhere-forgives-a-cut.md) and
[sparse pings](sparse-pings-excuse-a-one-way-cut.md) each had an attempt that failed, and [a rank's stop behind its agent's pause](agents-pause-hides-a-long-stop.md) has only an argument against one fix.
A cut before all links are up looks like [a path that is slow to open](loss-during-start-told-late.md). A job that outlives a long cut loses nothing, and a cut that lasts is still fatal, so the doubt goes to the job.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_both_ends_pause_during_a_long_cut`, `test_an_agent_waits_for_a_processor_during_its_long_cut` ([which waits do that](../steady-tests.md#a-cut-beside-a-starved-agent)) and `test_a_long_cut_begins_before_all_links_are_up`.

**Review.** A second reader rejected an earlier argument, whose twin needed a cut aimed at each repeated packet. Without those, a gap of 4 s leaves bytes and connections in the kernel, and a long cut does not.
The argument above needs no such cuts. Another reader found it valid for its one case, in which both ends pause, and for no other. That reader did not repeat the captures, and notes that they must have included ARP, which we have not checked.
