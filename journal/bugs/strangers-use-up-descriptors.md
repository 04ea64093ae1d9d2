# Idle callers ended a job that had a low limit on open files

**How it showed.** Under a hard limit of 320, with 300 idle callers at each of machine 0's ports, a rank "could not be started". And an
idle caller at the join's port was never hung up on.

**Cause.** The links' lobby had 256 places whatever the limit, the join's port took another quarter of the limit, and only the links took
descriptors back from strangers. The join's port had no timer.

**Fix.** Strangers at a port get a sixteenth of the limit at most, and 10 s. Those at all ports are hung up on when the join is over,
before the report is written, and when a rank's pipes, a dial or an accept find no descriptor.

**Test.** `tests/launch/test_crowds.py`.

**Cost.** One descriptor for each door's timer.
