# Short faults that pass pings but no data add up, even on two machines

**Found by.** A developer who followed up a doubt about [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** One machine's TCP is dropped for 9 s, and another's for 9 s from half a second before that ends. The job ends with "took no data for 16.9 s", as it
does at `1c29f27`. So it does if only long packets are dropped. Two such faults that last 15.5 s together are survived.

**Cause.** The peers answer pings throughout, so the deadline for a silence does not apply. A stall is fatal after 16.9 s.

**Still open.** Two later limits were tried, and both let real jobs survive faults of 18.4 s or more. With 20 s, the link gives up 3 s after its last new
connection, too soon for a kernel that tries shorter packets. With 22.9 s, a survivor that was itself cut off for 9.4 s had its error
after 31 s, and 2 of 15,000 simulated jobs and three unit tests found it late. A fix must also change when a stalled link replaces its connection.

**Test.** `test_two_machines_lose_tcp` in `tests/fault/test_verdict.py`, which `make test-verdict` runs. It is expected to fail.
