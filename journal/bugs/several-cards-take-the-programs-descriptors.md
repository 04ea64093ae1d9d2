# With several cards, a rank takes more descriptors than the manual says

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** With several network cards a rank takes far more descriptors than the manual says, and the program's own opens can fail.

docs/threads.md promises at most 131 beyond those of MPI_Init, with numbers from 896 on, and docs/cards.md makes no
exception. But each lane and connection has a socket for each card. On 4 machines of 8 ranks that all exchange 256 KiB, a rank took 82
with one card, 151 with two, and 295 with four flows. Under the usual `ulimit -n` of 1,024 the rest get the program's low numbers, so
79 of its 800 opens failed with EMFILE. It needs no fault, and showed in 3 of 3 runs. By the limits in the code, eight cards can take 831.

**Cause.** The limits of 48 lanes and 26 connections each way count braids, not their strands (SocketConnections::add() in
src/rank/socket_connections.cpp, LaneAccess::take_ticket() in src/rank/lane_access.cpp). Numbers::move_up() in
src/os/kept_descriptor.cpp keeps a low number when those from 896 on are used up.

**A fix to try.** Count strands against those limits, or decline a lane or connection that finds no high number, as when the rank is out of
descriptors. If the manual is changed instead, PROMISED below must follow it.

**Test.** Expected to fail: `tests/reproductions/several-cards-take-the-programs-descriptors`, in `make test-open-bugs`.
