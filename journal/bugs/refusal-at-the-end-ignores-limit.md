# At a job's end, a machine that refused connections for a short time was left behind

**Found by.** A tester who tried to break [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** With `--silence-limit 60s`, a machine answered TCP with resets for 30 s as the job ended. It exited with 1, and the others
with 0. So it did under the default limit and without UDP, when 7 s of resets followed a cut of 7 s.

**Cause.** At a job's end, refusals were fatal after 20 s whatever the limit was, and were counted from the start of the silence before them.

**Fix.** Both special cases are gone. Refusals count from the first one, and get the whole limit.

**Test.** `LinkVerdict.AtAJobsEndRefusalsGetTheWholeLimitFromWhenTheyBegin`.

**Cost.** If a child has left and its last acknowledgement was lost, its parent stays for the whole of a raised limit.

**Review.** The tester's three cases now end with 0 on every machine. No other variant was tried.
