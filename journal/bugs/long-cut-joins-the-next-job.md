# A long cut at the end of the join put a machine into the next job

**Found by.** A tester who tried to break the fix of [short-cuts-hold-the-roster-up](short-cuts-hold-the-roster-up.md).

**How it showed.** As in [dropped-roster-mixes-a-series](dropped-roster-mixes-a-series.md), but with a cut of 30 s, and with or without that fix. It took
[a series of equal commands](series-of-equal-commands-mixes.md).

**Cause.** A guest gave its call up after a long silence, and called again. It could not tell that another launch answered by then.

**Fix.** Machine 0 names its launch in reply to a guest's introduction, and only then does the guest apply. From then on the guest accepts no other launch: it fails with a line that says so, and its script goes on
in step with the others. Two things release it, because machine 0 may be restarted until the job begins. One is that machine 0 hangs up without an answer, as its kernel does when it is killed
in the join. The other is that its host has rebooted, which no series outlasts.

**Test.** `test_so_does_one_that_was_cut_off_for_long` and its two neighbours in `tests/launch/test_series.py`. `test_machine_zero_may_come_back_after_a_loss_of_power` there, and `test_so_may_machine_zero` in `test_join.py`, hold the other side.

**Cost.** The join has a new message, and takes one more round trip. If machine 0 is restarted without a reboot, a guest that does not hear it hang up fails, and has to be started again. That takes a cut or a reset at the time of the restart,
or a kill in the moment when the guest's application lies unread. The guest sees the same as if it had missed its job.

**What failed on the way.** Naming the launch once the guest has its seat would save the round trip, but that message can be lost together with the roster. It was not built.
