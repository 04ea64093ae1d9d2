# Short cuts at the end of the join end a healthy job

**Found by.** A tester who tried to break the fix of [lost-before-links-are-up](lost-before-links-are-up.md).

**How it showed.** A machine that had joined was cut off for 7 s just as the last one came, and 5 s later for 2 s. The job ended with "could not be reached
for 25.0 s". At `1c29f27` it started after 27 s.

**Cause.** The check-ins' deadline runs from when machine 0 sends the roster. But a guest has no links until that arrives, and TCP sends it again after about 6, 13 and 26 s.

**Still open.** Raising `--silence-limit` avoids it.

**Test.** `test_two_cuts_catch_the_joins_answer_and_its_retries` and the one after it, in `tests/fault/test_verdict.py`, are expected to fail. `make test-verdict` runs them.

**What failed on the way.** For a while, machine 0's kernel dropped a connection on which it had repeated the roster in vain for 5 s. The guest's next keep-alive was then answered with a reset, and it called
again. That cured two cuts, though not three that were less than 2 s apart. It was undone because [the second call could reach the next job](dropped-roster-mixes-a-series.md), and a
wrong answer is worse than a start that fails. It can come back once a guest [knows which job it has joined](long-cut-joins-the-next-job.md).

A second fix had the kernel repeat the roster every second, which cured two cuts too. But where machine 0's own kernel refused to send for 4 s, it gave the closed connection up, and a tester
saw a series mix again in 4 of 4 runs. That was undone as well. Keeping the socket open until the roster is acknowledged has not been tried.

**Review.** Of that fix. The original case ran. So did starts with a guest that was paused for 5 or 18 s, cut off for 19 s, or cut off and then paused, and 8 machines over 100 kbit/s. Over 40 kbit/s they had not
finished after 45 s, which was not traced. A pause of 60 s ended the job at 25 s, as it should. No roster of more than one packet was tried. In a series of jobs the fix gave wrong answers, and the reviewer undid it.

Another tester tried the repeats of every second. The original case started after 8 s, and so did three variants within 18 s. Eight machines started over 100 kbit/s in 10 s, and failed over 50 kbit/s, both with and without
the repeats. Sixteen over 200 kbit/s took 29 s with them and 20 s without, in one run each. But the repeats [brought wrong answers back](dropped-roster-mixes-a-series.md) if machine 0's own kernel refuses to send.
