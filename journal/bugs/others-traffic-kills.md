# Other traffic on a cable ends a job of short messages

**How it showed.** Four machines exchange messages of 500 bytes across a cable that others overload by a tenth, so that its
queue grows to 3 s. The job ends with "took no data" or "was silent".

**Cause.** A frame of one packet never crawls, so `Health::on_bytes` sees no congestion. The round trip is taken to be 2.5 s at
most, so each connection is replaced before it can have carried anything, and the path is blamed.

**Fix.** Answers that take over 0.5 s, for at least half a second, show a deep queue and count as congestion. A connection is then given three
measured round trips. One late answer is not enough, since a pause gives one too, and a cut of 11.5 s just after a pause would be excused.

**Test.** `test_short_messages_beside_a_flood_of_other_traffic` in `tests/fault/test_verdict.py`, which `make test-verdict` runs.

**Cost.** [A dead path behind such a queue](dead-path-behind-a-deep-queue.md) is found late, even if no frame crawls.

**Review.** The reproduction passes. A tester's jobs with messages of 8 KB ran on beside floods of 1.2 and 2 Mbit/s on a
cable of 1 Mbit/s. A flood of 3 Mbit/s ended them, as it had before the fix.
