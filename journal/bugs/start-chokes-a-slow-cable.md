# A start chokes a very slow cable

**Found by.** A tester who tried to break the fix of [lost-before-links-are-up](lost-before-links-are-up.md).

**How it showed.** Two racks of 16 machines start over a cable of 200 to 300 kbit/s. The job is still starting after 95 s, although `--join-timeout` is 68 s. Two that were left to run
failed after 326 and 374 s. One at 200 kbit/s, with few descriptors at machine 0, was ended by the check-ins at 25 s.
With 500 kbit/s it takes 8 to 12 s. `1c29f27` started one such job in 62 s, and ended two with "took no data".

**Cause.** It has not been traced. Machine 0 holds up to five sockets for each link, so the links' own dials probably keep the queue full. The timeout ends only links that have never been up.
The check-ins seem to add to the load, but are not the cause: without them one of three such jobs ended well within 90 s, and with them none.

**Still open.** Neither checking in a sixth as often nor asking without haste on those links cured it, alone or together.

**Test.** `test_32_machines_start_over_250_kbit` in `tests/fault/test_verdict.py`, which `make test-verdict` runs, is expected to fail.
