# Without UDP, severe congestion behind a deep queue ends a healthy job

**Found by.** A developer who followed up a doubt about [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** 32 machines in two racks run an all-to-all over 1 Mbit/s, with a queue of 3 s each way and UDP blocked. The job ends with "was silent for 20.0 s", and
at `1c29f27` after 10.9 s. A job whose machines all shared one such queue failed in the same way as it started. With UDP, both ran on. With `--silence-limit 60s` the first failed after 73 s.

**Cause.** It has not been traced. Without datagrams every question is a dial, which takes two round trips, or 12 s here, and more if one packet is lost. The
dials of several hundred links probably keep the queue full themselves.

**Still open.** No fix has been tried. The deadline cannot be later, so the links would have to dial less, or share what they hear.

**Test.** `test_dials_must_leave_room_behind_a_queue_of_three_seconds` in `tests/fault/test_verdict.py`, which `make test-verdict` runs. It is expected to fail.
