# Other traffic on a cable ends a job of short messages

**How it showed.** Four machines exchange messages of 500 bytes across a cable that others overload by a tenth, so that its
queue grows to 3 s. The job ends with "took no data" or "was silent".

**Cause.** A frame of one packet never crawls, so `Health::on_bytes` sees no congestion. The round trip is taken to be 2.5 s at
most, so each connection is replaced before it can have carried anything, and the path is blamed.

**Still open.** In a rough trial, an answer that took over 0.5 s counted as a sign of congestion, and 0 of 6 jobs died in place
of 9 of 11. That change has not been held against the simulator or the other fault tests.

**Test.** `test_short_messages_beside_a_flood_of_other_traffic` in `tests/fault/test_verdict.py`, which `make test-open-bugs`
runs.
