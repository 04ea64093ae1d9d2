# One line of another rank lets a restarted filter succeed with results twice

**Found by.** An independent tester of the fix of [restart-drops-a-resumed-result](restart-drops-a-resumed-result.md), which caused it.

**How it showed.** Rank 0 turned 2,000 records into results, and was killed after 1,500. Rank 1 printed one line with its process id. The output had 3,500 results, and the exit code was 0.
Before that fix it had 2,000. Without rank 1's line the job exits with 1.

**Cause.** `RepeatedOutput` has one sample for the whole job, and finds a repeat only if every line of every rank comes again. The comparison used to go by rank, or by machine.

**Fix.** The output of rank 0, which alone gets the input, is also judged by itself. A front sees one stream for each host, so there a worker on rank 0's host can [still hide a repeat](restart-repeats-output-that-differs.md), as it could before.

**Cost.** [A sound job exits with 1](resumed-job-taken-for-a-repeat.md) also if only its other ranks print something that differs.

**Test.** `tests/launch/restarts/test_repeat_beside_a_worker.py`.

**Since then.** The comparison of attempts and its tests are gone: [the output must be a log](restart-repeats-output-that-differs.md).
