# A stopped machine's backlog passes for a sign of life

**How it showed.** A machine has sent short messages faster than its uplink of 200 kbit/s carries them, and is then stopped for
good. The survivors have their error after 43 to 48 s.

**Cause.** Its kernel goes on sending the backlog. Short frames never crawl, so no congestion is seen, and `Link::on_bytes` then
takes each old frame for a sign of life although it says that it may have queued.

**Still open.** In a rough trial such a frame never counted, and the error came after 12 s. That change has not been held
against the simulator or the other fault tests.

**Test.** `test_a_machine_stops_with_short_messages_queued` in `tests/fault/test_verdict.py`.
