# A round trip of 10 s ends a healthy job

**How it showed.** 16 machines run all-to-alls across 2 Mbit/s with a queue of 1.5 MB. Their own traffic makes the round trip 10
to 12 s, and most such jobs end with "was silent".

**Cause.** `Health::too_silent_at` allows nothing for the round trip, and no answer can come in time. A pong that is over 10 s
old is dropped, and a dial needs two round trips.

**Still open.** In a rough trial old pongs counted, and a silence got 13 s more after congestion; 4 of 4 jobs finished. That is
one more excuse, so it waits for [one deadline for the verdict](short-faults-add-up.md).

**Test.** `test_a_queue_of_six_seconds_each_way` in `tests/fault/test_verdict.py`, which `make test-open-bugs` runs.
