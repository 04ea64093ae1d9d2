# A queue that fills just before a short cut can end a healthy job

**Found by.** A tester who tried to break a fix of [long-cut-beside-a-stall-survived](long-cut-beside-a-stall-survived.md), on the running system.

**How it showed.** Other traffic of four times a cable's rate filled a queue of 2 or 3 s. Two to four seconds later the cable was cut once for 9.4 s, and the job ended as that healed. That happened
in 22 of 60 runs with that fix, in 5 of 60 before it, and in 4 of 4 at `1c29f27`. The job's own traffic could do the same on a cable of 64 kbit/s.

**Cause.** The queue loses or holds back the answers, so the silence begins seconds before the cut. The cut empties the queue before a late answer has shown it.

**Fix, in part.** That fix is undone. And where datagrams pass, a cut is now timed from the last packet of any kind, such as the peer's own ping. Then 2 of 20 such jobs were ended, and 1 of 10 on the slow cable.

**The second fix.** Jobs still ended if no packet reached the link for the last 1.5 s before the cut. We believed that none had crossed the cable then, but a capture showed otherwise: in runs that failed, the tree's paths were without a packet for only 9.4 to 9.6 s.
We infer that those were bare acknowledgements, or segments behind a lost one, which the kernel does not pass on. So a link that asks also reads from `TCP_INFO` when its last segment came. In these trials the cut began 2.6 s into the flood.

| Rule | Healthy jobs ended |
|---|---|
| none | 5 of 10 |
| A link that asks reads from `TCP_INFO` when its last segment came, and times the cut from then | 5 of 10, all by a link outside the tree |
| and the tree's links tell the job of the cut by its length from the last packet | 0 of 16; but 3 of 400,000 simulated jobs outlived a fatal fault |
| the same, but from the last segment alone, and only if that came in the silence's first 3 s | 0 of 18, and none of those simulated jobs did |

The last rule is the fix, with one change: a silence that is short as it stands is told of at its whole length, as before. So the fix only adds excuses, and takes none away.
On a loaded host, with the cut 2.6 or 3 s into the flood, it ended none of 16 jobs, against 7 of 16 without it. The simulator's sockets now keep the time of their last packet too.

**Still open** without UDP, where a cut's beginning is never moved: there a segment that TCP repeats would make a long one-way cut look short. It is also open if the queue lets no packet at all of a link through for the last 1.5 s.
That is the same run as a longer cut for both ends of the link. A link that waits behind its own lost data sends no heartbeats, and so draws no acknowledgements either.

**Test.** `LinkVerdict.AnswersThatAreLostBeforeAShortCutDoNotDrawItOut`, `LinkVerdict.ACutCountsFromTheLastPacketThatTheKernelHad`, `test_only_acknowledgements_pass_just_before_a_short_cut` in `tests/fault/test_false_alarms.py`, and
`test_a_burst_of_other_traffic_just_before_a_short_cut` (only in `make test-verdict`).
Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_only_acknowledgements_pass_just_before_a_short_cut_without_datagrams`.

**Cost.** A one-way cut that turns into a full one counts as two faults for the end that heard until then. With the second fix, a tester saw that for outward cuts of 11.6 and 13 s that turned into full ones after 1 to 3.5 s, in 7 of 7 runs against none of 7.
[A one-way cut is survived once UDP has stopped passing](one-way-cut-now-survived-once-udp-stops.md). That tester found no healthy job ended and no late error. Each ping takes one more system call.

**Checks of the second fix.** The simulator's seeds 0 to 999,999 all passed, and so did 129 recorded jobs under faults.

**Review of the first fix.** On the real system, side by side with `02b6347`, no case ended healthy jobs more often. The original burst ended none of 24 jobs, against 1 of 24. What is open still shows: in 1 of 12 jobs with twice that
traffic (against 3), 2 of 12 on the slow cable (3), and 2 of 12 without UDP (4), where a cut's beginning is not moved at all. Seventy random jobs with short faults all ran on. Seventy single cuts and stops of 11.55 s were all fatal, and 17 lasting
faults, most of them behind a backlog, were told within 21 s. The unit test fails without the fix, and the links' unit tests pass under ASan. The expected-to-fail tests of `make test-verdict` were not run.

**The cost is wider than stated.** Any gap of 5 s in the peer's pings splits a one-way cut. Where the network passed only 2 or 5 datagrams a second, a single one-way cut of 11.55 s was survived in 12 of 20 runs, against
none at `02b6347`, and 6 with the cut's beginning left where it was.

Cuts were also begun at chosen packets of a job's start. All 64 jobs with one short cut ended well, and so did 81 with a second short fault. In both builds a long cut that heals is survived if it begins before all links are up. And if
machine 0 is cut off for good while it sends the roster, the guests that lack it wait until `--join-timeout`.
