# Congestion is only delay

## The problem

Thirty-two machines in two racks shared a cable of 20 Mbit/s with a queue of 200 KB, and ran two alltoalls of 60,000 bytes.
The job died after 17 s with "accepted connections but no data", having made 1,500 reconnects and 23,000 dials. MPICH finished in 15 s.

[The old rules](link-redial.md) took one silence for the answer to two questions. A second without a whole frame replaced the
connection, the frame started again, and that added to the queue. Three such replacements then passed for a path that cannot carry data.
A real failure fared no better, since its news waited behind the backlog. No test had a bottleneck. Now
[the simulator has one](simulator.md#a-congested-link), and the old links fail 192 of its first 100,000 seeds.

## What others do

QUIC probes when an acknowledgement is overdue, takes no single timeout for proof of anything, and keeps its streams when the path
changes. Homa asks a silent peer, and one that is only slow answers BUSY. NCCL's RAS has heartbeats on connections of their own, and
needs 60 s to call a peer dead. We took the question and its answer from Homa, the separate path from RAS, and from QUIC that progress
belongs to the stream. None of them must tell 9.5 s from 11.5 s, or a starved connection from a dead path within 30 s.

[docs/links.md](../docs/links.md#slow-or-dead) has the rules that came of it.

## Is the peer alive?

| Option | |
|---|---|
| A second TCP connection for heartbeats | It backs off like any other. Six losses in a row silence it for 12 s. Not built. |
| The kernel's count of acknowledged bytes | A stopped process's kernel acknowledges too, and so does a proxy. The count is not authentic, and each new connection's opening raises it. The old links used it; it has been removed. |
| A dial as the question | It needs no new socket, but ten packets, of which four must pass in turn. The case above then makes 950 dials instead of 580, of which 500 are its start. At 4 Mbit/s it takes 57 s instead of 41. |
| **A datagram, and a dial if that goes unanswered** | Two packets, and only from a link that has waited in vain. A healthy job sends them only as its first links come up. |

Every answer says how many bytes have arrived, so it settles the second question too.

## Would a new connection do better?

A new connection now goes on in the middle of a frame, so replacing one loses only what the kernel held out of order. That costs a round
trip, since each end must first say what it has. The question that remained was how long to wait. All figures are in seconds, with the
reconnects in brackets, from single runs on a busy host.

| The link's patience | 32 machines, 20 Mbit/s | 64 without relays, 100 Mbit/s | 32 at 4 Mbit/s | 32 at 2 Mbit/s, queue of 20 KB |
|---|---|---|---|---|
| before (5528c97) | **dies** | 32 to 36 (up to 6,269); dies in 1 run of 4 | not run | not run |
| 24 round trips of the pings, from 1 to 5 s (25d0782) | 15.5 (148) | 33.9 (14,256) | **dies** | **dies** |
| 5 s while frames crawl, else 1 s (00f0e75) | 14.9 (84) | 31.4 (54) | 42.1 (662) | 41.1 (2,246) |
| **11 s while frames crawl** (6139c26) | 16.6 (0) | 34.6 (50) | 41.1 (293) | 33.8 (632) |

**The round trip was the wrong signal.** We expected a full queue to show in it. But 200 KB at 100 Mbit/s are only 16 ms, and those links
were replaced every second.

**No limit on one link's stall is safe.** With 256 connections on 4 Mbit/s, half of all long packets are lost, and a connection gets
about ten tries in 25 s. Some connection loses them all. Seen from that link, short packets pass and data does not, which must be fatal
within 30 s. The evidence has to come from other links, and it is that their frames crawl. The price is that a path which drops long
packets is found only after the congestion has ended. Most jobs soon wait for that link, and so end their own congestion. A task farm
may not, so the excuse lasts five minutes at most.

Pings padded to a full packet would test the path directly. They would add to the load and need the path's MTU, and would miss a
middlebox that drops only long TCP packets. They were not built.

The longer patience costs up to a tenth in time, because the last starved connections wait while the cable is idle. We chose it because
it ends nearly all reconnects in the cases that we aimed at. Under harsher ones they still grow, but only to one in 11 s for each
end of a link.

## Where datagrams are dropped

Pings catch a gap of 50 ms between two cuts, so we deleted the trial dials that used to. An outside review showed that this had weakened
a promise: behind a firewall, 8 of 12,000 seeds with cuts 100 ms apart lost a healthy job. Trial dials from the first second (00f0e75)
made 17,000 dials at 4 Mbit/s and killed that job, because in its first second congestion looks like a cut. They now begin 2.5 s after the
first question, and only on a machine that sees no congestion and has never had a datagram. A link pings once as it comes
up, or that would be nearly every machine.

## What else went wrong

- **Old movement.** The first answer after a cut tells of bytes that arrived just before it. That kept a dead connection for another
  second, and so through the gap between two cuts. Dating the movement back replaced the connections of starved peers instead. A
  connection must now move in both directions.
- **A healed cut passed for congestion,** since the frame that it had interrupted was seconds old. A gap of over 5 s now starts the frame's age afresh.
- **The extra round trip outlasted a link's rest.** A released link closed each new connection before its peer could send. The opening
  now says that a backlog follows.
- **The review found five more,** each now with a test. One flipped bit on a slow path was fatal, since the resend counted as no
  movement. With `--silence-limit off`, a connection was never left alone for the kernel to try shorter packets. A dead path with a
  long round trip took 33 s to fail. Links without a connection pinged outside the machine's budget. Saved hellos could hide a death for 105 s.
- **A second review found that a link could be its own excuse.** On a slow path that spoils every long frame, each new attempt crawled,
  and the job hung. A frame that follows a corrupt one is now no sign of congestion.
- **A stopped machine's backlog kept it alive.** A test on real processes failed once, with the error after 31 s: the kernel had gone on
  sending whole frames for 18 s. Under congestion, a frame from a sender with unacknowledged records now only puts the question off.

## The seeds that used to fail

| Seed | The rule that was wrong | Now |
|---|---|---|
| 3146356 | Any frame showed life, even from a peer that heard nothing. So after a one-way cut, the two ends' limits ran one after the other. | Such frames say so, and do not count. |
| 4517916 | Frames that had waited 22 s in the network counted as fresh, and the end of the start put the deadline off. | A silence that only the start has forgiven takes an answer to end, and no deadline moves later. |
| 2759284 | Drain reports were queued whether or not the last had left, and the resume waited behind them. | An update waits until the link takes bytes. |

Each has a unit test, since a new design moves the seeds' draws. The next five million found one more, 2963793. After `MPI_Finalize` the
second root ignored the loss of its link to the first, which was waiting for its last resume and never ended. That loss is now fatal.
Making the second root wait for the acknowledgement instead delayed the exit by 200 ms, which the simulator rightly called a hang.

## Results

At fad83fc, three runs of each, in seconds, with every byte checked. The cases are those of [bench/racks](../bench/README.md#congestion-racks).
The libraries took turns only roughly, since MPICH's spinning needs the host to itself.

| Case | Sluice | Reconnects | MPICH | Ratio of medians |
|---|---|---|---|---|
| `racks-32` | 15.1, 16.8, 17.1 | 0 to 2 | 14.5 to 14.8 | 1.16 |
| the same, with UDP blocked | 15.7, 16.0, 16.5 | 0 to 12 | as above | 1.10 |
| the same, with a queue of 133 packets | 18.3, 19.1, 19.7 | 8 to 36 | 15.5, one run | 1.23 |
| `racks-64` | 11.6, 11.6, 14.6 | 0 | 12.6 to 13.3 | 0.88 |
| `racks-64-direct` | 32.3, 32.9, 34.7 | 6 to 12 | 26.3 to 26.6 | 1.25 |
| the collector behind 16 Mbit/s, pool of 64 MiB | 52.6, 52.8, 52.9 | 0 | 53.1, one run | 1.00 |
| behind 3 Mbit/s, pool of 1 MiB | 33.5, 33.9, 34.0 | 0 | 32.3 and 50.2 | 1.05 of the better |
| behind 1.7 Mbit/s, pool of 64 KiB | 30.6, 30.6, 32.6 | 0 | 18.4 and 18.7 | **1.65** |

The collector overflows in every step, and its link has a hundredth of the offered load in the first two of those rows. The third job
offers 90 to 170 Mbit/s, depending on the host's load.

**The last row misses the aim of 1.3, and links are not the cause.** The cable is full with both libraries, but Sluice puts 6.6 MB on it and
MPICH 4.0. About 1.3 MB are rejected and sent again, because more is on its way at an overflow than so small a pool can hold. Most of the
rest is heartbeats and other small packets, which matter on a cable this slow. Allowing only 128 KiB of overdue loans gave about 27 s, but let
[frozen senders](frozen-senders.md) hold up the others. Lending less while the network is congested (2a61e23) gave 26.5 s against 30.0. That
is still 1.4 times MPICH's time, and was not worth tying credit to the links.

On 64 real machines at two sites, without relays, three alltoalls across 100 Mbit/s took 18.1 to 18.9 s with 1 to 8 reconnects, against
18.6 to 22.6 s with 1,274 to 2,308 before. Across 25 Mbit/s two alltoalls took 47 and 49 s, with about 200 reconnects, and the old links
died both times. A rank that was killed in that congestion was named on all 64 machines, and all had ended within 5 s.

On a sound network the main job is as fast as before: 1.01 times, over nine alternating runs of 32 ranks on 8 nodes with all traffic on the
links. On the real machines its three pairs of runs gave 0.88, 0.85 and 1.11 times, where runs of one build differ by up to 60%. That
shows neither a loss nor its absence.

## Too many dials

**The problem.** `congestion_without_datagrams` failed in CI, and its output was lost. It passed 50 of 50 runs on 16 cores, with 87 to 117 dials where it allows 128.
But its 24 ranks get lanes only on a host with a core for each. With agents that were told of 32 cores, it failed 7 of 20 runs under ASan, all on that count.
We had suspected `d58f395e`, which has no part in it. Lanes add about 30 dials, and `d2a8c66b` had made a small job open one after 4 messages and not 16.
A log of every dial showed that links wasted as many.

A congested link must ask every 5.5 s for a proof of life. So the floor for the 16 links is about 55 dials, and some 15 lanes are dialled as the burst begins, before any sign.

| Rules, each added to those above | Dials without lanes | With lanes |
|---|---|---|
| none | 87 to 117, mean 99 (40 runs under ASan) | 116 to 147, mean 127 (20 under ASan) |
| One handshake answers both ends, so both came to doubt at once, and both dialled. Now the higher machine waits 0.5 s more, and takes the hello for its answer. | 66 to 92, mean 77 (20) | 106 to 116 (4) |
| No lane is dialled within 5 s of a sign of congestion. It would close after 60 ms anyway. | | 85 to 114, mean 94 (6) |
| A starved link of the tree dialled every 1.3 s in order to time a fault, which made the outliers. But dials never time one under congestion, so it now waits as long as any link. | | 73 to 96, mean 83 (18) |
| the same, under ASan | | **78 to 95, mean 87 (20)** |

The limit is now six standard deviations away. The price is that a congested link without UDP asks up to 2.5 s later.

The test's three siblings made 16 to 22 dials with lanes, in one run each. Of the tests with the least room, the cut of 11.5 s passed 18 of 18 runs, that of 9.5 s 9 of 9, and the loss of long packets 9 of 9.

**Another waste** showed in the simulator. Every prompt pong brought a dial forward, even if the last dial had left after that ping. With a round trip of 0.25 s
that made 13 dials in 0.16 s. Now only a ping that has overtaken the dial does so.

## Size

| | Before | After |
|---|---|---|
| `link.cpp` | 354 lines | 325 |
| the rules of slow and dead | spread over that file | `health/health.cpp`, 123 lines |
| named states | none | 8, with their invariants checked in every turn |
| fields of `Link` | 30 | 15, with the rest in its parts |
| clocks of silence | 4 | 2: the peer's silence, and the stall |
| lengths of time in the layer | 28, in seven files | 23, of which 20 are in `timers.h` |
| invariant checks in the layer | 7 | 14 |
| **the whole layer** | **2,344 lines** | **3,044** |
| docs/links.md; "Failure" in docs/limits.md | 2,033 and 364 words | 1,540 and 251 |

We meant the layer to shrink, and it grew by 30%. It does four things that it could not do: pings, going on in the middle of a frame, last
words, and seeing congestion. Every old fault test had to pass unchanged, and several of them pin a behaviour that is a clause in
`health.cpp`: a link is back half a second after long packets pass, a stuck connection gets five quiet seconds, and trickled bytes count for
a while.
