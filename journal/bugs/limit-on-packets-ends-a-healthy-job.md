# Congestion alone ends a job behind a limit on packets

**Found by.** An independent tester of the links, on the running system. `bed7af62` has it too.

**How it showed.** Two racks ran an all-to-all through a firewall that passed 100 packets a second each way for 12 machines, or 500 for 24. The job ended with "took no data" in 6 of 6 runs. With 300 and 1,000 a second they ran on.

**Cause.** Not traced. Such a limit has no queue, so no answer is late. The tester's guess is that trains whose wagons or report are all lost give no sign of congestion either.

**Still open.** No fix has been tried.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_firewall_passes_100_packets_a_second` (only in `make test-verdict`).
