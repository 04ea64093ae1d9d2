# A raised silence limit does not hold at a job's end

**Found by.** The history does not say. It was first recorded in `85b3ab4d`.

**How it showed.** With `--silence-limit 30s`, a cut of 15 s as the job ends makes one machine of a successful job exit with 1.
With `off` that machine hangs. With `off`, a machine that is cut off for 6 s while a rank dies elsewhere never hears of it.

**Cause.** Whatever the limit is, a machine leaves 10.9 s after the job's end, or 4 s after its failure. The one that was cut
off takes no notice when its dials are then refused.

**Fix.** After a job that went well, a machine waits for its children until [the deadline](short-faults-add-up.md), which grows with the limit. After a failure
it waits 10.9 s. A machine that comes back later finds its dials refused, and fails within the limit, or within 20 s if that is `off`.

**Still open** for what that rule brought: with `off`, a firewall that rejects all packets for 20 s ends a healthy job. Its refusals look just like those of a machine that has left.
A kernel whose agent has died answers TCP with resets and UDP with "port unreachable", and a firewall that rejects can send the very same packets. So any time after which a dead agent is told also ends a job behind such a firewall.
A longer time than 20 s would move the bug, and a crash would no longer be told within 30 s. No fix was built. A firewall that drops UDP in silence could be told apart, but only on networks that pass both UDP and ICMP.

**Test.** `RaisedLimit` in `tests/fault/test_verdict.py`.
Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_machine_rejects_everything_for_25_s_with_no_limit`.

**Cost.** The case that is still open.

**Review.** The reproduction passes. A tester's faults of 29 s under a limit of 30 s, and of 30 to 40 s under `off`,
were only delay without congestion, and a cut of 32 s was fatal. But a child that refused TCP for 30 s as the job ended
was left behind under a limit of 60 s, and exited with 1. Without UDP, so was one that refused it for 7 s, as a cut of
its parent of 7 s was ending. Both are [fixed since](refusal-at-the-end-ignores-limit.md).
