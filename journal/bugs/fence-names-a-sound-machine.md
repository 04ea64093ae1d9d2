# One recovery names twice the 2%, and a sound machine

**How it showed.** Of four machines, one was cut off again and again. In 4 of 7 jobs on a crowded host, one or two of about 85
recoveries named two machines, where P3 allows one. No message was harmed.

**Cause.** Each of the two roots decides by itself, so that either can while the other is frozen. If they do not hear each other in
time, they may fence different machines, and the report named both. In all five cases, one root had fenced the other.

**Fix.** The job has gone on without the machines of the earlier decision only, so the report now keeps only that one. The records that time a recovery
already place each event between two bounds on machine 0's clock, and now carry both bounds of the second root's decision. If those cannot tell, machine 0's
decision counts as the earlier, provided that it was at most 10 ms later. On a slower network [both may remain](two-fences-on-a-slow-network.md).
The recovery itself is unchanged.

**Test.** `test_roots_that_cannot_hear_each_other_name_one_machine` in `tests/fault/test_fence.py`, and `RecoveryLog.OnlyTheEarlierDecisionCounts`. The simulator
checks the reported decision against the true order. In 20,000 seeds the roots differed in 1,608, and both decisions stayed in the report in 3.

**Cost.** A timing reply is 16 bytes longer for each recovery. Where the decisions were closer than a round trip, the one that is reported may be the later by that much, and by
10 ms at most. Until a recovery has been timed, `sluice status` counts both decisions' names, so its sums can fall. The metrics' counters give the highest value so far.

**What failed on the way.** A root first gave its decision the time at which its turn had begun, so one that was frozen in between passed for the earlier. The simulator
found that, and the root now reads the clock afresh. Two other ways were weighed, and not built. Reporting the decision that most machines followed can leave out a machine that the job really went on
without. And if the roots had to agree, a frozen root would hold the job, which the second root is there to prevent.

**Review.** The reproduction and the tests of the fence pass. The order of the two decisions, the bounds on their times and the falling sums were only read, and no mistake was found.
