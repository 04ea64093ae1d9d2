# One socket for a pair of ranks

**It was built, gained nothing by itself, and is not in the code.** f5dab0df has it, and a4d56a63 removes it. `git revert a4d56a63` brings it back, with its tests and its page of the manual.

## The problem
With one rank on each machine, stencils run at about 0.6 of the best peer's speed. Small messages take lanes, and large ones a connection for each direction. A throw-away prototype with one duplex socket
for each pair had come near the peers. It had tags and a kept copy, but no wildcards, flow control or recovery.

## Options
| Option | |
|---|---|
| Push short messages too, and announce them when something follows | The least change, with no further copy. But an announcement would repeat the data, and every other kind of packet would still have to wait for the pushes. Not built. |
| Switch paths only when the old one is empty | A steady pair would have to pause for a round trip. Not built. |
| **Number all packets of a pair, and let any of them take either path** | Built. It costs a copy of each packet until the peer has read it. |

## What was built
- **A contract for paths of packets** (`packet_path.h`). A path may decline, and may give up if it gives back what it does not know to have arrived. `Routes` numbers a pair's packets, sends those that come back through the agents or a lane behind one `kReroute`, and drops repeats. Lanes and the outbox stayed behind the `Port`, and were not put under the contract.
- **One connection for both directions and all sizes,** dialled after 16 turns of a conversation or 1 MiB of large messages. A push became a plain envelope and a frame of data. Announcements, receipts, generations and deferred releases all went.
- **No segment for an acknowledgement,** unless the writer is short of room or the job is stopped. A ping-pong of 21,229 messages took 21,304 segments.
- **Packets that must wake a computing rank** go back to the agents, since nobody may look at a socket for 32 ms.

## What it gained
An idle host of 32 cores, of which the jobs had 16, with local nodes on loopback. µs, as the median of three turns of about 0.2 s, with the range for Sluice. A step is four faces in a grid of 4 x 4, 50 µs of work and a sum.
MPICH 4 and Open MPI 4 each had one setting, with eager limits raised and a rank bound to each core.

| | ranks, nodes | without it | with it | MPICH | Open MPI |
|---|---|---|---|---|---|
| ping-pong, 8 B | 2, 2 | 9.7 (9.7 to 9.9) | 9.2 (8.1 to 10.0) | 8.0 | 8.7 |
| ping-pong, 8 KiB | 2, 2 | 16.9 (13.1 to 17.0) | 19.3 (19.1 to 19.3) | 11.1 | 13.0 |
| ping-pong, 128 KiB | 2, 2 | 95 (81 to 96) | 97 (78 to 97) | 56 | 109 |
| a sum of 8 B | 16, 4 | 22.7 (22.2 to 24.1) | 27.9 (27.3 to 28.4) | 32.6 | 43.4 |
| a sum of 8 B | 16, 16 | 82 (82 to 92) | 101 (101 to 110) | 54 | 70 |
| a step, 4 KiB | 16, 16 | 235 (228 to 236) | 242 (234 to 250) | 161 | 181 |
| a step, 16 KiB | 16, 16 | 316 (287 to 351) | 300 (294 to 305) | 181 | 206 |
| the same with `MPI_Testall` | 16, 16 | 285 (277 to 296) | 288 (285 to 301) | 174 | 199 |
| a step, 64 KiB | 16, 16 | 542 (541 to 556) | 543 (483 to 561) | 304 | 343 |
| a step, 256 KiB | 16, 16 | 1,427 (1,390 to 1,588) | 1,319 (1,256 to 1,570) | 778 | 802 |
| a step, 1 MiB | 16, 16 | 4,451 (3,916 to 5,120) | 5,150 (4,403 to 5,179) | 3,533 | 3,410 |
| a step, 16 KiB | 16, 4 | 177 (166 to 182) | 167 (152 to 182) | 139 | 157 |
| a step, 128 KiB | 16, 4 | 533 (495 to 559) | 511 (482 to 526) | 431 | 374 |
| a step, 16 KiB | 16, 2 | 148 (135 to 151) | 147 (135 to 149) | 126 | 127 |
| the main job, never late | 16, 16 | 1,091 (1,009 to 1,123) | 1,113 (1,062 to 1,138) | 766 | 794 |
| the same | 16, 4 | 714 (701 to 764) | 732 (730 to 751) | 694 | 758 |

**Our guess was wrong.** We had taken the second socket's acknowledgement for the cause. But lanes are duplex already, and their ping-pong too takes one segment for each message.
With one rank on a machine, a lane is a socket for a pair. So the gap is in what both ways share, or in what the new one adds.

An independent tester also found a loss. An `MPI_Ssend` to a neighbour that has posted its receive and computes took 1.75 ms in place of 0.35, probably because the sockets' watcher stays off for 2 ms.

## Where the gap is
The same code, with switches that each take one cost away. They are unsafe, and only bound a gain. A Zen 3, run as above, with one rank on each node. Single runs differ by 10 to 30%, so only the tags and the last two rows stand out.

| µs | ping-pong, 8 B | 8 KiB | a sum, 16 ranks | a step, 16 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|---|---|
| without the socket | 9.8 | 15.0 | 92 | 299 | 603 | 1,549 |
| with it | 10.2 | 19.7 | 114 | 321 | 538 | 1,466 |
| no lanes to poll | 10.5 | 19.3 | 109 | 314 | 524 | 1,472 |
| **no tags** | 10.9 | 15.2 | 110 | 280 | 432 | 1,171 |
| no `fcntl` to check a descriptor before its use | 10.2 | 19.1 | 101 | 309 | 532 | 1,464 |
| no flight limit and no quick acknowledgements | 9.0 | 18.2 | 106 | 311 | 541 | 1,439 |
| none of our options for a rank's socket | 11.4 | 20.0 | 107 | 318 | 547 | 1,540 |
| those five together | 10.4 | 13.6 | 98 | 248 | 380 | 1,011 |
| MPICH | 8.1 | 11.7 | 58 | 193 | 330 | 820 |

Spinning on epoll in place of the sockets themselves took the ping-pong of 8 B to 13.3 µs, and changed nothing else. With all 32 cores, so that agents had their own, the sum took 93, 101, 100 and 58 µs
without the socket, with it, with the five switches, and on MPICH. So the agents' share of the cores is not the cause.

- **Tags are the largest single cost:** a third of the gap at 16 KiB, and half from 64 KiB on.
- **The sum stays 40 µs behind with every switch on,** which is most of what then remains at 16 and 64 KiB. One message is only 2 µs behind. So we suspect its algorithm for one rank on each machine, but have not tested that.

The next attempt should begin with those two, which need no new path. Then measure this one again, since it has less to gain than it seemed.

## What it lacks
- A gain.
- Four of 100,000 simulated jobs were "busy, but got nowhere". `PacketStream::start_timers` takes the minimum for `give_back_at_`, which undoes its rest during a stop. If it sets that time only when it is `kNever`, those four pass, and so did 40,000 further seeds. The commit lacks that line.
- `forget_connections` in `test_large_messages.py` expects each machine to have dialled. It must skip one that has not.
- With the second change, about 90 tests on real processes have passed: connections, conversations, large messages under faults, and deadlocks. The simulator caught the two new planted bugs. Most of the suite, the sanitizers, the fuzzers and the linters have not seen it.
- The manual page lacks `--direct-packets`, and the changed tests have no rows or review.
- A lost last segment is not nudged on it. `kAnswer` can serve as the filler.
