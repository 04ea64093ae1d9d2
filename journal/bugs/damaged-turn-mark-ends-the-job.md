# With several cards, one flipped bit can crash a rank

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** With two network cards, one flipped bit on the wire can end the job.

A connection between ranks is then a braid, whose marks name the card of the next bytes and have no tag. If a mark names a card
that does not exist, the receiving rank throws std::out_of_range from the middle of the library:

- in MPI_Recv, the call fails with MPI_ERR_OTHER and "vector::_M_range_check", and the default handler ends the job;
- while the program computes, the progress thread dies of SIGABRT;
- with MPI_ERRORS_RETURN the job is not failed, and the library still holds the receive that has returned. The next receive then
  dies of an internal check.

It showed in 18 of 18 jobs, and in none of 18 controls. A flip in a mark's length often ends alike, since payload is then read as a
mark. Random damage to 3 packets in 1,000, or in 10,000, met it too, also with --encrypt on. The damage must pass TCP's checksum, as
that of a faulty card or switch can.

It breaks the manual (docs/limits.md: corruption of packets is only delay), and docs/security.md, by which an altered frame "only costs a
reconnect" and the tag "catches the corruption that TCP's checksum misses".

**Cause.** SocketConnections::on_emptied() in src/rank/socket_connections.cpp calls braid->others.at(reader.strand() - 1).
BraidReader::read() has returned the bytes before the false mark, and would refuse that strand only at its next call.

**A fix to try.** In read_braid(), count the connection as lost when the reader's place is not sound, or let BraidReader::strand() never
give a strand that does not exist. An exception that escapes Engine::wait() should fail the job, and not only the call.

The control flips the same bit of the payload byte just before the mark.

**Test.** Expected to fail: `tests/reproductions/damaged-turn-mark-ends-the-job`, in `make test-open-bugs`.
