# A job with no fault reports lost connections

**Found by.** An independent tester of the transport.

**How it showed.** 31 ranks sent results of 128 KiB to a collector. All data arrived, but `bulk_connections_lost` was between 1 and 17.

**Cause.** `TcpSender::advance` counts a loss whenever the other end closes while a pushed message is still kept. A receiver does that on purpose at the job's end,
and when it has too many connections.

**Fix.** Whichever end closes an idle connection first writes a frame that says so, and the other end then counts nothing. No frame can be written while the job is stopped, so such a close waits for the resume.
Nor does a rank count a loss once it is so far in `MPI_Finalize` that its peers may have left.

**Test.** `launch.lost_connections`, and `IdleConnection` in the unit tests.

**Cost.** One frame of 112 bytes for each such close. If the network drops just that frame, the close may still be counted.
