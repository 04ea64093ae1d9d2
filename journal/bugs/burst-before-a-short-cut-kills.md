# A queue that fills just before a short cut can end a healthy job

**Found by.** A tester who tried to break a fix of [long-cut-beside-a-stall-survived](long-cut-beside-a-stall-survived.md), on the running system.

**How it showed.** Other traffic of four times a cable's rate filled a queue of 2 or 3 s. Two to four seconds later the cable was cut once for 9.4 s, and the job ended as that healed. That happened
in 22 of 60 runs with that fix, in 5 of 60 before it, and in 4 of 4 at `1c29f27`. The job's own traffic could do the same on a cable of 64 kbit/s.

**Cause.** The queue loses or holds back the answers, so the silence begins seconds before the cut. The cut empties the queue before a late answer has shown it.

**Fix, in part.** That fix is undone. And where datagrams pass, a cut is now timed from the last packet of any kind, such as the peer's own ping. Then 2 of 20 such jobs were ended, and 1 of 10 on the slow cable.

**Still open** if no packet at all gets through for the last 1.5 s before the cut. To that link it then looks exactly like one cut of 10.9 s.

**Test.** `LinkVerdict.AnswersThatAreLostBeforeAShortCutDoNotDrawItOut`. `test_a_burst_of_other_traffic_just_before_a_short_cut`, which `make test-verdict` runs, is expected to fail.

**Cost.** A one-way cut that turns into a full one counts as two faults for the end that heard until then.
