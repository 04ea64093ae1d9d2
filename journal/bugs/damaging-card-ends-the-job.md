# A card that damages packets ends the job, though there is another

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Three machines have two cards each, and swap halos of 300 KB. One card of one machine begins to flip a bit in a fifth of its packets,
which TCP's checksum does not see, as when the card itself computes that. The job should go on by the other card, as it does if the
bad one drops those packets, or dies. It fails 17 s later with "took no data for 16.9 s", and the card is never named (3 of 3 runs).
With 5% the job crawls at under a hundredth of its speed beside an idle sound card, and with only one card 5% ended it after a minute.

**Promise.** "the job goes on while each machine has one that works", and corrupted packets are only delay.

**Cause.** RailWatch (src/protocol/agent/cards/rail_watch.cpp) knows only rails that miss knocks and rails whose sockets retransmit
(is_stuck in src/agent/link_socket.cpp). A frame that fails its check accuses no rail, and each new connection is a braid of all
rails again. Link::on_bytes drops the connection, and the same frame of up to 264 KiB is sent whole again, so that it never passes.

**A fix to try.** After a few corrupt frames in a row, dial on one rail at a time, and convict the rail whose absence cures it. For one card, cut
the frames that are sent again into shorter ones.

**Test.** Expected to fail: `tests/reproductions/damaging-card-ends-the-job`, in `make test-open-bugs`.
