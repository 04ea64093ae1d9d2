# A short cut at the end of the join put a machine into the next job

**Found by.** A tester who tried to break the fix of [short-cuts-hold-the-roster-up](short-cuts-hold-the-roster-up.md).

**How it showed.** Three machines each ran a loop over three shots, with the same command and the shot in a variable. Machine 1 was cut off for 4 to 15 s as the first join ended, and that job
failed or was stopped meanwhile. Machine 1's first shot then formed a job with the others' second, which exited with 0, and so did its second with their third.

**Cause.** That fix had machine 0 drop the connection that held the roster. The guest never learnt that its job had begun, and called again.

**Fix.** That fix was undone, so that the kernel delivered the roster even after machine 0's launcher had exited. It has since come back, because a guest now [accepts no other launch](long-cut-joins-the-next-job.md).

**Test.** `test_a_machine_that_was_briefly_cut_off_stays_out_of_the_next_job` and `test_so_does_one_to_which_machine_zero_could_not_send` in `tests/launch/join/test_series.py`.

**Cost.** Until then, two short cuts could again end a healthy start.

**Review.** No series was mixed by cuts of 4 to 18 s in the network, an unplugged guest, a pause of 9 s, or a machine 0 that was killed during a cut. But the later
[repeats of every second](short-cuts-hold-the-roster-up.md) opened the bug again for another kind of cut, and were undone too. With an unreachable route or an outward firewall on machine 0 for 4 or 9 s, the series
was mixed in 4 of 4 runs. Without the repeats it was in 0 of 6. The roster then never leaves, and the likely cause is that the kernel gives such a closed socket up as soon as its pauses have reached their maximum.
After the undoing, a route that was unreachable for 4 s and a firewall of 9 s mixed nothing, in one run each.
