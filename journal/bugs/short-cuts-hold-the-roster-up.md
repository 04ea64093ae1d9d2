# Short cuts at the end of the join end a healthy job

**Found by.** A tester who tried to break the fix of [lost-before-links-are-up](lost-before-links-are-up.md).

**How it showed.** A machine that had joined was cut off for 7 s just as the last one came, and 5 s later for 2 s. The job ended with "could not be reached
for 25.0 s". At `1c29f27` it started after 27 s.

**Cause.** The check-ins' deadline runs from when machine 0 sends the roster. But a guest has no links until that arrives, and TCP sends it again after about 6, 13 and 26 s.

**Fix.** Machine 0's kernel drops a connection on which it has repeated the roster in vain for 5 s. The guest's next keep-alive, at most 2 s after the cut, is
answered with a reset. It then calls again, and gets the roster at once.

**Still open.** A gap of under 2 s can fall between two keep-alives. So three short cuts with such gaps end the job, if they catch the roster and last over 23 s together.
A guest cannot ask faster, since the kernel's keep-alives are at least a second apart and it does not know that an answer is due. Raising `--silence-limit` avoids it.

**Test.** `fault.verdict.SlowStart.two_cuts_catch_the_joins_answer_and_its_retries`. `test_three_cuts_leave_no_time_to_call_again` in the same file, which
`make test-verdict` runs, is expected to fail.

**Cost.** A guest whose roster is held up for 5 s makes a second call.

**What failed on the way.** Nothing was tried and dropped.
