# Lanes: sockets that a machine's ranks share

## The problem

With 4,096 ranks a step of the main job is mostly one collector's intake. The benchmark's *flood* plays that volume on one
host: 83 MB a step from 24 senders on three other nodes. At bd9037a it ran at 0.78 times MPICH's speed. One agent thread
received, checked and copied every byte, while the seven other cores of that node waited in the reduction.

**The roofline.** The collector must copy each result once and check it. On a Zen 3 that is 1.0 µs for 8 KiB, or 10 ms a
step. A tiny MPI with sockets and tags but no protocol (`bench/floor`) reaches 2.14 times MPICH. In it, the light main job
took these times in µs:

| a socket for each pair of ranks | the same, batched | one agent | four agent threads | waiting ranks pump four shared sockets |
|---|---|---|---|---|
| 602 | 551 | 756 | 406 | 362 |

A throw-away patch of the last design reached 1.79 on the flood. It had no opening, drain, trimming or way back from a broken
connection. Four agent threads were the runner-up, to be built if sharing could not be made safe. It could, so they were not built. They
would also have left every small message with two more hops than the UDP shortcuts had.

## Decisions

**Closing is the one answer to trouble.** The plan had a mechanism each for trimming, busy ranks, late packets and broken
connections. Flows have all of those, and a broken lane needs a way back to its flow anyway. So a lane handles only calm traffic, and
closes for everything else. One timer at the sender, 60 ms without credit, covers a full inbox, a stopped pump at either end, a black hole, a
corrupted length, a stray store and a lost wake-up.

**A barrier in place of a handshake.** A rank may change paths only when its old path is empty. Waiting for that takes a round trip, and
under a steady stream the path is never empty. So the rank's first record says how many packets it has sent by the flow, and the far end waits.

**One claim for reading and delivering.** The patch checked tags outside the claim, and needed turns and a second ring for parking. With
four lanes to each peer there is parallel work enough without that.

**A stopped rank must not hold up its neighbours.** The first version let it, as the design had allowed: closing waited for any rank that was
filling or delivering. But the audit demands that one team goes on while another is stopped, and a rank at a breakpoint should not stop
strangers. These were considered for a pump that is stopped with a reservation in another rank's inbox:

| Option | Why not |
|---|---|
| restartable sequences, which abort the copy | assembly for each processor, and glibc 2.35 |
| receivers read straight from the lanes' buffers | a rank that computes pins the buffer, and order against the inbox needs rules of its own |
| a second inbox for lanes | other lanes' packets lie behind the hole too |
| **the agent voids the reservation, and quarantines its memory** | chosen: three compare-and-swaps a packet, and one load for other writers |

| A rank was stopped | What the agent does |
|---|---|
| around a system call | It resets the socket, so the call does nothing when it comes. |
| while filling a record | It passes over that record, and gives it to the flow once it is finished. |
| while copying into another rank's inbox | It marks that place as void, by a compare-and-swap that competes with the rank's commit. No other packet uses that memory until the rank has left the lane. |

**The agent has an epoll of its own.** With one shared, edge-triggered set, a rank that is stopped just after taking an event loses it for all.

**The drain asks the kernel too.** With positions alone, a rank that is stopped with the reading claim would use up the fence, and block a strict recovery.

## What the simulator found

Its ranks freeze inside the shipped pump, and the rest of the world runs on within that call. It found two bugs in its first minutes, both of order:

- The barrier counted the packets that a rank had put into its outbox, but the far end also counted those that the agent had taken from a closed
  lane. A lane that opened again could overtake them. Each rank's ticket now says how many those were.
- A closed lane's records went to the flow while older packets of the same rank were still in its outbox. The agent now honours the barrier too.

An end-to-end test found that the report advised twice the pool that was needed. The packet that ends a shortage could now come after
the collector's next collective, and the next step was then added to the last.

## What the audit found

One run of `lanes-long-segments-dropped` ended after 0.2 s with "ack for nothing sent". A throw-away counter of each pair's packets then caught a
header of zeroes, in one of 57 short runs. The checksum is a weighted sum, so a void seal for no payload equalled the seal of such a header, which
every cell holds until its first use. The reader took it for an empty message from rank 0. A void seal now has a bit of its own, which no packet's
has. The simulator could not have found this, since its inboxes are not the shared rings. `packet_ring_test.cpp` has the case.

## Results

These are from an idle 32-core Zen 3, with 32 ranks as 4 nodes and every byte checked. Each cell has three alternating turns of under a second,
as multiples of MPICH's speed. The turns differ by up to a quarter, so small differences mean nothing.

| | flood | a quarter from the collector's node | bursts of 64 | small halos |
|---|---|---|---|---|
| lanes | 1.88, 1.81, 1.65 | 0.94, 1.17, 1.00 | 1.25, 1.34, 1.24 | 1.21, 1.12, 1.39 |
| **and writers wait for a collector that is receiving** | 2.10, 1.69, 1.64 | 1.66, 1.53, 1.61 | 1.36, 1.43, 1.27 | 1.25, 1.03, 1.11 |
| and twice the ring and window, and no yield in a spin's first 25 µs | 2.39, 1.84, 1.98 | 1.70, 1.84, 1.68 | 1.27, 1.36, 1.31 | 1.34, 1.14, 1.13 |

The second row is what ships. Without it a filling inbox was copied into the pool, the pool overflowed, and 250 to 860 lanes closed in a run.
The third looked worth taking, but after [a profile](flood.md) the larger rings gained too little.

| Ablation | ms for a step of the flood |
|---|---|
| none | 21.6, 23.4, 26.0 |
| `--lanes off`, in an earlier series | 53.0, 43.8, 42.0 |
| no lending of cores, which stays for the traffic that agents carry | 20.8, 22.6, 24.3 |
| no yield in a spin's first 25 µs | 23.5, 21.4, 24.9 |
| senders write short packets themselves, and stale waiters back off | 24.5, 27.0, 23.8 |
| `bench/floor` | 18.0, 18.1, 20.0 |

**What got worse.** With 8 ranks as 4 nodes, an 8-byte ping-pong takes 16 µs, against 8 with shortcuts and 5 in MPICH. An allreduce takes 37 µs,
against 19. A lane for each rank brought the ping-pong to 13.6 µs but was erratic, and a sender that always writes brought it to 15.2 but halved streams.

Recoveries are longer too, and resend less. On a busy machine, three runs of 8 ranks as 4 nodes with nine overflows each had medians of 4.6 to 6.2 ms,
and a worst of 12 ms. With `--lanes off` those were 1.7 to 2.1 ms, and 9 ms. They resent 5 to 14 MB, against 17 to 21.
