# A restart of machine 0 during a cut failed a waiting machine

**Found by.** A tester who tried to break the fix of [long-cut-joins-the-next-job](long-cut-joins-the-next-job.md). Its author had named it as a cost.

**How it showed.** Machine 1 waited in the join, and was cut off for 9 s or more. Meanwhile machine 0's `sluice run` was killed and started again. Machine 1 then failed, with a line that told the user to start it again.
It also did if machine 0 was the one that was cut off. Cuts of up to 7 s did no harm, and a loop that restarted the failed machine cured it. At `1c29f27` the job started.

**Cause.** The guest sees the same as if it had missed its job. But machine 0's host has seen the difference, and nothing remembered it.

**Fix.** While a launch of machine 0 has answered nobody, it keeps a note in the user's kernel keyring. A later launch admits the guests of one whose note is still there. A missing note only ever leads to the refusal.

**Still open.** The next launch cannot read the note if it runs as another user or in another user namespace, or where a container forbids keyrings, as Docker does by default. None is left if [most of the user's quota of keys](notes-use-up-the-key-quota.md) is in use. The guest then fails as before.
That takes both faults within one join, and loses no work.

**Test.** `test_machine_zero_may_be_restarted_during_a_cut` in `tests/launch/join/test_series.py`. The test after it is expected to fail.

**Cost.** A launch that is killed in the join leaves a key, which expires at twice `--join-timeout`. If its script goes on to an equal command, a guest that was cut off now [joins that](series-of-equal-commands-mixes.md), as the others do.

**What failed on the way.** A file would reach further, but a killed launch would leave it behind for good. It was not built.

**Review.** The reproduction passes. So did restarts after SIGTERM and SIGINT, one with machine 0 cut off, and six restarts within one cut. Filters that refuse the calls did no harm, but [one that kills did](keyring-calls-kill-the-launch.md).
Sound jobs leave no key. A running job of two machines on one host held three. 260 kills of machine 0 in the join took 191 of the 200 keys that a user may have, and 40 jobs then ran all the same.
That user's other programs [could then find no room for theirs](notes-use-up-the-key-quota.md).

**Closed.** See [naming-a-job](../naming-a-job.md).
