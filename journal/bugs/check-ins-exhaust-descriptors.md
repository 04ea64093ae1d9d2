# A slow start ends the job if machine 0 has few descriptors

**Found by.** A tester who tried to break the fix of [lost-before-links-are-up](lost-before-links-are-up.md).

**How it showed.** In a job of 64 machines, machine 0 had a limit of 80 open files, which is what the join demands. One machine was stopped for 9 s as the job began. At 25 s
the job ended, and blamed a sound machine that "could not be reached". Without the pause it ran, and so it did at `1c29f27` with it.

**Cause.** The check-ins take a link to every machine, on top of the 20 or so descriptors that an agent has anyway. A machine for which there was no room passed for lost.

**Fix.** Machine 0 turns the check-ins off in the roster, unless its hard limit allows a descriptor for each machine, two for each of its ranks, and 48 more.

**Test.** `fault.verdict.SlowStart.machine_zero_has_only_the_descriptors_that_the_join_demands`.

**Cost.** Below that limit, as with 1,000 machines and `ulimit -Hn 1024`, a machine that is lost before all links are up is [noticed late](few-descriptors-hide-a-loss-in-the-start.md) again.
The roster's field has another name.

**What failed on the way.** Nothing was tried and dropped. Demanding more descriptors in the join would have refused jobs that run well.

**Review.** The original case was run again, and ended well with at most 69 descriptors at machine 0. The rest was only read: no limit near the new threshold was tried.
