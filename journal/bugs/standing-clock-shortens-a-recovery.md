# A clock that stands still makes a recovery's time too low

**Found by.** The developers, by reading. It was then shown on the running system.

**How it showed.** A pool overflowed while its machine was cut off. That machine was then stopped for 4 s, and its clocks were set back by as much, as in a suspended virtual machine.
The report gave the recovery less than those 4 s. No message was harmed.

**Cause.** A recovery begins with the first rejection, and until the alert is out, only that machine's clock times it.

**Still open.** No fix was built. Take a second run, in which the same machine is suspended first, and overflows as it wakes. Its clock gives the same readings from the rejection on, and the others get the same records at the same times.
So both runs get the same report, although the true times differ by the suspension. To be never too low, the report would have to count every recovery from the collector's last word before it, which is too high by up to a heartbeat of 250 ms.
The date could show the gap, but only on a machine that sets it again as it wakes.

**Test.** Expected to fail, in `tests/fault/test_open_recovery.py`:
`test_counts_the_time_for_which_the_collectors_machine_is_suspended` (only in `make test-verdict`).
