# Idle callers ended a job that had a low limit on open files

**How it showed.** Under a hard limit of 320, with 300 idle callers at each of machine 0's ports, a rank "could not be started". And an
idle caller at the join's port was never hung up on.

**Cause.** The links' lobby had 256 places whatever the limit, the join's port took another quarter of the limit, and only the links took
descriptors back from strangers. The join's port had no timer.

**Fix.** Strangers at a port get a sixteenth of the limit at most, and 10 s. Those at all ports are hung up on when the join is over,
before the report is written, and when a rank's pipes, a dial or an accept find no descriptor.

**Test.** `tests/launch/join/test_crowds.py`.

**Cost.** One descriptor for each door's timer.

**Review.** The reproduction and the tests pass. Does the smaller lobby push out real peers? With 4 to 12 places, and jobs of 32 or 64 machines that redialled one
of them after a cut, every job survived: the kernel holds a call back until its hello is there, and the hello takes it out of the lobby at once. Only a peer
whose hello is over a second late can be pushed out, and it dials again.
