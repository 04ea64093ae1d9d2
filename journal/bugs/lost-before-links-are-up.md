# A machine that is lost before all links are up is noticed late

**How it showed.** This is what remains of [lost-before-init](lost-before-init.md). While any link of the job has yet to come
up, which usually lasts under a second, a machine that loses power is noticed only at `--join-timeout`.

**Cause.** The links forgive all silence until then, because [a cold network](../../docs/links.md#while-a-job-starts) can take
that long to open its paths.

**Still open.** A machine that nobody has reached yet looks just like such a network. So does one with which some link has been up,
because [a swamped tunnel delays those links too](../cold-start.md). `SilenceIsOnlyDelayUntilTheJobRuns` demands that a start survive 25 s of
silence on such links, so [the deadline of 20 s](short-faults-add-up.md) cannot apply to them. The two cases exclude each other, and the healthy start was kept.

**Test.** `test_a_machine_loses_power_before_all_links_are_up` in `tests/fault/test_verdict.py`.
