# Any local user could freeze an agent, and so end its job

**How it showed.** Another user called an agent's abstract socket, and sent along a TCP socket with `SO_LINGER` and unsent data. The
agent fell silent, and the job failed after 11 s.

**Cause.** The agent turned that user away with `close`, which dropped the last reference to the TCP socket, and so waited for it.
Closing a listener did the same for the callers in its queue.

**Fix.** Such sockets and listeners go to a thread of their own (`os/unwanted_sockets.h`). They travel as a message, so that a rank
which is forked meanwhile cannot inherit the last reference. A timer's signal ends any lingering there within 0.1 ms. If that thread is
stuck all the same, as a FUSE file could make it, callers stay in the listener's queue. The job then runs on, but without `sluice status`
on that machine and without new connections between ranks. `SO_PASSRIGHTS` would be simpler, but needs Linux 6.16.

**Test.** `tests/launch/join/test_other_users.py`, for the status socket, the ranks' socket, and the socket under another launcher.

**Cost.** A thread and two descriptors, from the first such caller on, or from when a listener closes. The agent handles SIGURG.

**Review.** The reproduction and the tests pass. Beyond that the change was only read, with every other `accept` in the sources; those are all of TCP, which passes no descriptors.
