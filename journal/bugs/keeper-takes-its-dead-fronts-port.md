# A keeper took its dead front's port, and no keeper believed in that death

**Found by.** An independent tester of the operator's tools, in one of 400 seeded jobs. `bed7af62` has it too.

**How it showed.** The front of a batch job was killed just before a failed attempt ended. The keepers stayed, and the rerun waited for their nodes.

**Cause.** After each attempt a keeper listens on the first free port, which on the front's host was now the front's. It accepts nothing there between attempts, and a port that takes calls in silence is that of a stopped front.

**Fix.** A keeper on the front's host passes over that port. On other hosts it does not, since a firewall may have only that one open.

**Test.** `test_a_keeper_does_not_take_the_port_of_its_dead_front` in `tests/launch/restarts/test_reruns.py`.

**Cost.** None.
