# A round trip of 10 s ends a healthy job

**How it showed.** 16 machines run all-to-alls across 2 Mbit/s with a queue of 1.5 MB. Their own traffic makes the round trip 10
to 12 s, and most such jobs end with "was silent".

**Cause.** `Health::too_silent_at` allows nothing for the round trip, and no answer can come in time. A pong that is over 10 s
old is dropped, and a dial needs two round trips.

**Fix.** A pong counts at any age, and no longer voids the pings that are still on their way. It proves life at the time of its ping, so
[the deadline](short-faults-add-up.md) leaves room for a round trip of about 20 s, and a saved pong is of no use to a stranger.

**Test.** `test_a_queue_of_six_seconds_each_way` in `tests/fault/test_verdict.py`, which `make test-verdict` runs, and
`ARoundTripOfTwelveSecondsIsOnlyDelayAndCostsFewQuestions`.

**Cost.** None beyond that of the deadline. A connection that breaks while a round trip takes over 5 s is replaced only once the queue is shorter.

**Review.** The reproduction passes. A tester replayed old and altered pongs after a machine had lost power, and the
error still came after 20 s. No other deep queue was tried.
