# A test of large messages failed if a rank stood still for a second

**How it showed.** `launch.hydra` failed now and then on a busy host, with "lacks a connection after 30 s". No data was wrong.

**Cause.** A receiver that gets no frame for 1 s takes the rest in chunks, and leaves that connection alone for 32 s, as
[large messages](../../docs/large-messages.md) says. The test allowed for neither.

**Fix.** The test was wrong, and is [replaced](../changed-tests.md). If the report counts no lost connection, it demands what it did
before. Otherwise it goes on until one whole round has come by TCP, which also shows that the connection comes back.

**Test.** `test_large_messages_go_from_rank_to_rank` in `tests/launch/hosted.py`.

**Cost.** None for users. After a stall the test takes half a minute longer.

**What failed on the way.** Ending the rest once the peer is back was considered, and not built. It would not mend the test, since a
stall in the second round still sends bytes through the agents, and must. It would also bring back the trials that
[cost a strict recovery its time](../silent-paths.md#what-is-left) on a path that is really silent.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. The new test excused any lost
connection, and now also demands a round that took about a second.
