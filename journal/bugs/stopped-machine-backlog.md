# A stopped machine's backlog passes for a sign of life

**How it showed.** A machine has sent short messages faster than its uplink of 200 kbit/s carries them, and is then stopped for
good. The survivors have their error after 43 to 48 s.

**Cause.** Its kernel goes on sending the backlog. Short frames never crawl, so no congestion is seen, and `Link::on_bytes` then
takes each old frame for a sign of life although it says that it may have queued.

**Fix.** [The deadline](short-faults-add-up.md) counts from no later than 3 s after the last proof of life. In the tree, a frame that may have queued is proof only
if it echoes a bit that the receiver has flipped, and then for the time of that flip.

**Test.** `test_a_machine_stops_with_short_messages_queued` in `tests/fault/test_verdict.py`, and `ABusyLinkNeedsNoQuestionToKnowThatItsPeerLives`.

**Cost.** Two flags in every frame. The error comes after up to 23 s.

**What failed on the way.** At first only a ping gave proof on a busy link. Without UDP that meant a dial every 3 s, and the end of a healthy job
if new connections could not be made for a while. The echo replaced it.

**Review.** The reproduction passes, with the error after 22 s. A tester also stopped one of 12 machines during an
all-to-all over 1 Mbit/s, and all were told within 20 s, with and without UDP.
