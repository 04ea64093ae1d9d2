# A short outage during congestion ends a healthy job

**How it showed.** On cables of 1 Mbit/s with full queues, a machine is unplugged, or answers all TCP with resets, for 9.5 s.
About half of such jobs end with "was silent".

**Cause.** Little over a second is left after the outage, and ARP or a new handshake can take longer through the queues. While
TCP is refused, the pings that get through do not keep the link alive.

**Fix.** Contact may return until [the deadline](short-faults-add-up.md), and behind a deep queue it is not judged in hindsight. A pong now shows life
even while the link has no connection.

**Test.** `test_a_machine_refuses_tcp_for_a_while` and `test_a_machine_is_unplugged_for_a_while` in
`tests/fault/test_verdict.py`, which `make test-verdict` runs.

**Cost.** Behind a deep queue, a cut of up to 20 s may be survived.

**Review.** The reproduction passes. A tester's cuts and refusals of 9.4 s were only delay on a congested cable of 1
Mbit/s. At 500 kbit/s a whole cut still was, but refused or dropped TCP ended the job, through
[the probes](dead-path-beside-congestion.md). That is [fixed since](probes-kill-after-short-fault.md).
