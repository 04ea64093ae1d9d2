# A loss during a start was told late if machine 0 had few descriptors

**Found by.** The developers, who had written it down as a limit. It was the cost of [an earlier fix](check-ins-exhaust-descriptors.md).

**How it showed.** With 1,000 machines and `ulimit -Hn 1024`, or 4 and 50, a machine that lost power before all links were up was noticed only at `--join-timeout`. We ran the smaller case.

**Cause.** The check-ins took a connection to every machine, so machine 0 turned them off if it had no room for that.

**Fix.** The guests then check in at the join's port, as they do with `--interface`, and machine 0 hangs up after each answer. Lack of room must not pass for a loss. So machine 0 does not count time in which
it has turned a caller away, and a guest takes even a greeting for a sign of life.

**Test.** `test_a_machine_loses_power_in_a_start_while_machine_zero_has_few_descriptors` in `tests/fault/test_verdict.py`.
`test_machine_zero_has_only_the_descriptors_that_the_join_demands` has the healthy start.

**Cost.** In such a start, once it has taken 5 s, machine 0 makes about one key exchange a second for each guest. A flood of strangers at its port can still put the error off until the timeout.
