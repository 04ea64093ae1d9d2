# A short outage during congestion ends a healthy job

**How it showed.** On cables of 1 Mbit/s with full queues, a machine is unplugged, or answers all TCP with resets, for 9.5 s.
About half of such jobs end with "was silent".

**Cause.** Little over a second is left after the outage, and ARP or a new handshake can take longer through the queues. While
TCP is refused, the pings that get through do not keep the link alive.

**Still open.** It needs [one deadline for the verdict](short-faults-add-up.md). No fix has been tried.

**Test.** `test_a_machine_refuses_tcp_for_a_while` and `test_a_machine_is_unplugged_for_a_while` in
`tests/fault/test_verdict.py`, which `make test-open-bugs` runs.
