# A long cut at the end of the join put a machine into the next job

**Found by.** A tester who tried to break the fix of [short-cuts-hold-the-roster-up](short-cuts-hold-the-roster-up.md).

**How it showed.** As in [dropped-roster-mixes-a-series](dropped-roster-mixes-a-series.md), but with a cut of 30 s, and with or without that fix. It took
[a series of equal commands](series-of-equal-commands-mixes.md).

**Cause.** A guest gave its call up after a long silence, and called again. It could not tell that another launch answered by then.

**Fix.** Machine 0 names its launch when it seats a guest, and begins no job until the guest's kernel has acknowledged that. The guest gives that name in its later calls, and any other launch refuses it: it fails with a line that says so, and its script goes on
in step with the others. Three things release it, because machine 0 may be restarted until the job begins. One is that machine 0 hangs up without an answer, as its kernel does when it is killed
in the join. Another is [a note](restart-during-a-cut-loses-a-guest.md) which says that it answered nobody. The third is that its host has rebooted, unless [another guest knows better](reboot-lets-a-guest-into-the-next-job.md).

**Test.** `test_so_does_one_that_was_cut_off_for_long` and its three neighbours in `tests/launch/join/test_series.py`. `test_machine_zero_may_come_back_after_a_loss_of_power` there, and `test_so_may_machine_zero` in `test_join.py`, hold the other side.

**Cost.** The join has a new message, and ends a round trip and TCP's delay of an acknowledgement later, which is about 40 ms. A guest that does not hear of a restart of machine 0 [can fail](restart-during-a-cut-loses-a-guest.md).

**What failed on the way.** At first machine 0 named its launch before the guest applied. But a process that is killed with an application unread resets the call instead of hanging up. Of 183 restarts of machine 0 just as
its guests were calling, 5 then lost a guest. So a guest now sends nothing after it has learnt the name.

**Review.** No series was mixed by cuts of 9 to 30 s, an unreachable route or a firewall on machine 0, a paused guest, or a machine 0 that was killed after its job had begun. The reproductions of the earlier mixings pass, under
ASan too. Three bugs were found: [a restart during a cut](restart-during-a-cut-loses-a-guest.md), [a reboot](reboot-lets-a-guest-into-the-next-job.md) and [half an answer](half-an-answer-passes-for-none.md). With the fix of the first, 288 kills of machine 0
at random moments of the join lost no guest, although calls were reset before a third of them.
