# Congestion ended a healthy job where UDP has a queue of its own

**Found by.** A tester who tried to break the fix of [shallow-congestion-kills](shallow-congestion-kills.md).

**How it showed.** 12 machines ran an all-to-all over 500 kbit/s, on a cable that served UDP first. With no fault, the job ended with "took no data" in 4 of 4 runs, and in 2 of 4 at `1c29f27`.

**Cause.** Pongs were prompt and trains found room, so every probe counted as failed, and was given up before it could cross TCP's queue. The trains of many links then starved TCP altogether.

**Fix.** Dials that keep taking far longer than pongs are a sign of congestion, and after one only links whose dials are quick count their probes. The oldest probe stays. And only one link of
a machine probes out of turn. The job then ran on in 12 of 12 runs.

**Still open** on half that rate, which leaves each machine 21 kbit/s. There the links' own pings and trains fill UDP's queue, until a round trip takes 12 s and one link loses ten seconds of pings in a row.
A second tester saw it in 4 of 4 runs where TCP's queue took 5 s or more each way, so that no dial lived to be answered.

**A fix for that was tried, and failed.** We expected fewer pings to cure it. With a quarter as many while answers come late, no link was silent for too long, but 5 of 5 jobs ended with "took no data" after 33 to 36 s.
Without the change 4 of 5 ended, all with "was silent". So the stall needs a cure as well, and none is known. Fewer pings would also leave too few chances for an answer behind a deep queue that others fill.

**Test.** `LinkVerdict.AQueueThatHoldsOnlyTcpIsOnlyDelay`, and `test_udp_has_a_queue_of_its_own` in `tests/fault/test_verdict.py`.
Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_udp_has_a_queue_of_its_own_on_250_kbit` (only in `make test-verdict`).

**Cost.** Beside such a queue, a path that drops all of TCP is [found late](dead-path-behind-a-deep-queue.md).

**What failed on the way.** Without the limit on a machine's links, 3 of 9 jobs still ended.

**Review.** The reproduction passes, in 3 of 3 runs, and so do such cables of 128, 500 and 1,000 kbit/s with other queues. On 250 kbit/s, with 3.2 s each way, the job still ended with
"was silent for 23.0 s" in 2 of 5 runs, and in 4 of 4 at `1c29f27`.

A second tester's jobs of 4 to 24 machines ran on behind such queues of up to 4 s each way, also beside a flood or a cut of 9.3 s. Behind 4.8 and 6 s they ended, in 4 of
4 runs, as they did before the fix. A path that drops long packets was still found in time with 30% of loss or a limit on dials. With 50 or 60% of loss its error came
after 30 s in 5 of 7 runs, and in none of 7 at `100b113`.
