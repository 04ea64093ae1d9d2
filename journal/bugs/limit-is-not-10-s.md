# A fault of a little over 10 s is survived

**Found by.** The developers, who had written it down as a limit. An independent tester showed it on the running system.

**How it showed.** A rank or a machine was stopped, or a machine was cut off, for 10.4 s. Nobody got an error, and the job finished with the right results.

**Cause.** `SilenceLimit::with_slack` adds 0.9 s, so that a shorter fault is never taken for a longer one. Only 9.5 s is sure to be a delay, and only 11.5 s to be fatal.

**Still open.** No fix has been tried yet. A stopped process could time its own pause to within a tick. For cuts, a smaller slack needs more frequent heartbeats.
Some margin must stay, since a cut is timed only by the packets around it: one of 9.9 s can look like 10.15 s with heartbeats every 250 ms, and longer on a busy host. Every cut in the slack thus ends healthy jobs that live today, to end others whose results are right.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_rank_is_stopped_for_just_over_10_s` and `test_a_machine_is_stopped_for_just_over_10_s` and `test_a_machine_is_cut_off_for_just_over_10_s`.
