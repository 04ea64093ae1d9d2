# Short cuts at the end of the join ended a healthy job

**Found by.** A tester who tried to break the fix of [lost-before-links-are-up](lost-before-links-are-up.md).

**How it showed.** A machine that had joined was cut off for 7 s just as the last one came, and 5 s later for 2 s. The job ended with "could not be reached
for 25.0 s". At `1c29f27` it started after 27 s.

**Cause.** The check-ins' deadline runs from when machine 0 sends the roster. But a guest has no links until that arrives, and TCP sends it again after about 6, 13 and 26 s.

**Fix.** A roster no longer waits for TCP. Machine 0 drops a call on which it has repeated the roster in vain for 4 s. The guest's keep-alives find that out within 11 s, and it then dials ten times a second, or
as often as the job's size allows. A guest that gets its roster on such a later call checks in at once. This is safe because a guest now [knows which launch it has applied to](long-cut-joins-the-next-job.md).

**Test.** `test_two_cuts_catch_the_joins_answer_and_its_retries` and the one after it in `tests/fault/test_verdict.py`. `make test-verdict` also runs `test_three_cuts_leave_no_time_to_call_again`.

**Cost.** A waiting guest gives its call up after 11 s of silence, as machine 0 does, and not after 23. If the job fails while a guest's roster is held up, that guest learns of it only from the next launch on the port, or at its
`--join-timeout`. In a job of 1,000 machines a guest dials every 0.6 s, and can miss a shorter gap between two cuts.

**What failed on the way.** The same drop was tried before guests knew their launch, and was undone because [the second call could reach the next job](dropped-roster-mixes-a-series.md). So was a fix that had the kernel
repeat the roster every second: where machine 0's own kernel refused to send, it gave the closed connection up too. Neither cured three cuts that were less than 2 s apart.

**Review.** The reproduction passes, under ASan too, and so do the three tests. The cuts, routes and firewalls that had let the two earlier fixes mix a series mixed none. Large jobs were not tried with cuts.
