# With `--interface`, a machine that is lost before all links are up is noticed late

**How it showed.** This is what remains of [lost-before-links-are-up](lost-before-links-are-up.md). If the links use another network than the join, a machine
that loses power before all of them are up is noticed only at `--join-timeout`.

**Cause.** The join has opened no path on that network, so the machines do not check in with machine 0. Nor do they if
[machine 0 has too few descriptors](check-ins-exhaust-descriptors.md), for which a higher `ulimit -Hn` is the cure.

**Still open.** On that network a lost machine looks just like a path that is slow to open. Check-ins would also make machine 0 open a path to every machine at once, which
is what [a cold network](../cold-start.md) cannot bear. They could use the join's network, but an agent listens only on the chosen interface. That has not been built.
Giving `--join` an address on the links' network avoids the bug.

**Test.** `test_a_machine_that_is_lost_before_its_first_link_is_named_in_time` in `tests/launch/hosts/test_interfaces.py`, which is expected to fail.

**Closed.** See [naming-a-job](../naming-a-job.md).
