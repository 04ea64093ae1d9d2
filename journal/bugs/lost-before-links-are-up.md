# A machine that is lost before all links are up is noticed late

**How it showed.** This is what remains of [lost-before-init](lost-before-init.md). While any link of the job has yet to come
up, which usually lasts under a second, a machine that loses power is noticed only at `--join-timeout`.

**Cause.** The links forgive all silence until then, because [a cold network](../../docs/links.md#while-a-job-starts) can take
that long to open its paths.

**Still open.** A machine that nobody has reached yet looks just like such a network. One with which some link has been up
does not, but that link alone cannot know whether the network is still opening other paths at its expense. No fix has been tried.

**Test.** `test_a_machine_loses_power_before_all_links_are_up` in `tests/fault/test_verdict.py`.
