# A spare gave its ranks an old SIGUSR1

**Found by.** An independent tester of restarts.

**How it showed.** With `--join`, SIGUSR1 was sent to every machine during the join. Much later a spare took over, and its ranks alone got the signal again.

**Cause.** A keeper forgot a kept signal only when it began an attempt itself.

**Fix.** It now forgets it as soon as any plan runs.

**Test.** In `tests/launch/restarts/test_kept_signals.py`: `test_a_spare_forgets_a_signal_that_an_earlier_attempt_has_had`. With the fix taken out, it finds the signal pending in one of the two ranks.

**Cost.** None.
