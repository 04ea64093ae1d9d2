# One recovery names twice the 2%, and a sound machine

**How it showed.** Of four machines, one was cut off again and again. In 4 of 7 jobs on a crowded host, one or two of about 85
recoveries named two machines, where P3 allows one. No message was harmed.

**Cause.** Each of the two roots decides by itself, so that either can while the other is frozen. If they do not hear each other in
time, they may fence different machines, and the report names both. In all five cases, one root had fenced the other.

**Still open.** The job has gone on without the machines of the earlier decision only, but nothing tells which that was. Three ways
were weighed on paper, and none was built.

- Report the decision that most machines followed. If that is the later one, the report leaves out a machine that the job really
  went on without, which is worse than naming one too many.
- Compare the times of the two decisions. Both roots decide 25 ms after their stops, which can be less than a round trip apart, and
  the machines' clocks are compared only to within a round trip. This would make the bug rarer, and counters that have been
  published would have to fall again.
- Let the roots agree. A frozen root would then hold the job, which the second root is there to prevent.

**Test.** `test_roots_that_cannot_hear_each_other_name_one_machine` in `tests/fault/test_fence.py` forces the case.
