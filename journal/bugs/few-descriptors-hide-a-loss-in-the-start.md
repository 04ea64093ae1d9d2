# A loss during a start is told late if machine 0 has few descriptors

**Found by.** The developers, who had written it down as a limit. It was the cost of [an earlier fix](check-ins-exhaust-descriptors.md).

**How it showed.** With 1,000 machines and `ulimit -Hn 1024`, or 4 and 50, a machine that lost power before all links were up was noticed only at `--join-timeout`. We ran the smaller case.

**Cause.** The check-ins take a connection to every machine, so machine 0 turns them off if it has no room for that.

**Still open. A fix was built and undone.** The guests checked in at the join's port, as they do with `--interface`, and machine 0 hung up after each answer. That told of the loss in time, in 12 of 12 runs.
But each check-in then needed a whole key exchange, and so both machines awake together. An independent tester paused machine 0 and a guest in turn, for 5 or 8 s each, and the healthy start failed in 7 of 7 runs.
Leaving each machine's own pauses out of that deadline has not been tried.

Machine 0's `ulimit -Hn` avoids the bug if it allows an open file for each machine, two for each of its ranks, and 48 more.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_machine_loses_power_in_a_start_while_machine_zero_has_few_descriptors`.
