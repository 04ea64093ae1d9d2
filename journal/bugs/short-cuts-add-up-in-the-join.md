# Short cuts at the end of the join add up

**Found by.** The developers, who had written it down as a limit.

**How it showed.** A guest is cut off three times for 9.5 s, with gaps of 20 ms, from just before machine 0 sends the roster. The start fails, though not in every run.

**Cause.** By reading: a guest pauses between its calls for up to 0.6 ms for each machine of the job, or 100 ms if that is more (`longest_pause` in `launch/join/join_guest.cpp`).
So it can miss every shorter gap, and then the check-ins' deadline of 25 s.

**Still open. A fix was tried and undone.** With a dial every 5 ms, the start still failed in 1 of 4 runs; a gap must have room for the join's whole exchange, and not only for a dial. By arithmetic, 16 guests that dial so often
offer a cable nearly 2 Mbit/s, far more than [the slow cables](start-chokes-a-slow-cable.md) on which starts succeed today. The pause also keeps a thousand callers from overloading machine 0. The test has three machines, and so gaps that are nearly as short as
[those which a running job misses](faults-with-short-gaps-add-up.md). No large job has been run with longer gaps.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_short_cuts_at_the_joins_end_have_gaps_shorter_than_a_guests_pause`.
