# A loss of long packets for 9.5 s once ended a job that had few descriptors and no UDP

**Found by.** The developer who was trying the fix of [answered-dials-use-up-descriptors](answered-dials-use-up-descriptors.md).

**How it showed.** Of five jobs of 32 machines on three cores, with 90 descriptors each and UDP blocked, one ended at its first such fault of machine 0.

**Cause.** Not proven. An agent that is short of descriptors dials only once a second, which leaves little of the 10.9 s for a handshake on crowded cores. At 1954b6f4, where it was seen, a fault of 10.3 s ended the job at once with "was silent for 10.9 s".
So under 0.8 s was to spare. That version survived eight faults of 9.5 s, though.

**Still open,** since we cannot make it happen again, and so cannot show a cure. The verdict has been rebuilt since, and has more room: at 1de659c8 such jobs survived 32 faults of 9.5 s, four of 9.9 s and four of 10.3 s, on a host at a load of about 100.
The faults of 9.5 s had three cores for each job.

**Test.** `test_32_machines_on_three_cores_outlast_short_losses_of_long_packets` in `tests/launch/failures/long_crowded_dials.py` (only in `make test-verdict`) is that trial. It is marked as expected to fail, but has never shown the bug.
