# After a cut, old news kept a machine of a finished `--join` job waiting

**Found by.** `a_machine_0_that_stays_cut_off_spares_the_finished_jobs_report`, which failed once in a run of the whole suite.

**How it showed.** Machine 0 was cut off, and the others finished the job with a spare. When the cut healed, machine 0 should soon have exited with 75.
With a cut of 53 or 80 s it stayed for another 67 s or more. With one of 92 or 100 s it left within 5 s.

**Cause.** The other keepers had given up their calls to it, but their kernels went on repeating what those calls held. If a repeat came through before machine 0 had left,
it read that the first attempt was running, and began its wait for a restart anew.

**Fix.** A keeper that gives up a call discards what that call has not delivered. After both cuts, machine 0 now leaves 87 s after the cut began, when its first wait is over.

**Considered.** A keeper could date each piece of news by the stamp of its own that comes back in it. But the first true news after a cut also has an old stamp, and the keeper would then leave a job that still runs.

**The same mistake elsewhere.** The agents' links discard their backlog already. Old answers reach nobody, since their caller has closed its socket.
A keeper that is killed during the cut can still leave old news behind, which costs only that wait.

**Test.** `test_a_machine_0_that_stays_cut_off_spares_the_finished_jobs_report` in `tests/launch/restarts/test_join_restarts.py` now also demands that no call to machine 0 is left when the cut heals, which fails without the fix.

**Cost.** None.
