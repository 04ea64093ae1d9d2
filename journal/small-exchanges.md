# Small exchanges between machines

## The problem

When all ranks of a machine sent a small message to other machines at once, [lanes](small-messages-on-lanes.md) took twice as long as bd9037a ("old"): 32 µs against 16
with 32 ranks as 4 nodes. A lone ping-pong took a third longer. The aim was to be no slower than old from 8 bytes to 32 KiB.

**That exchange now takes 21 µs, and a ping-pong of 8 bytes is within a tenth of old's. The aim is missed,** and the last section says why.

## The roofline

Bare processes, in pairs, passed 128 bytes over loopback on a Zen 5. Half of them played each of two machines. All times on this page are µs.

| How a process waits | 4 processes: ping-pong | exchange | 16: ping-pong | exchange |
|---|---|---|---|---|
| it reads a UDP socket, old's kind | 3.7 | 4.3 | 4.0 | 5.3 |
| it reads a TCP socket | 5.4 | 6.3 | 6.1 | 8.4 |
| `poll` on its own socket | 5.4 | 7.9 | 6.1 | 9.7 |
| an epoll of its own | 5.7 | 7.6 | 6.3 | 9.2 |
| and the socket is in an idle epoll too, as in the agent's | 5.9 | 7.8 | 6.4 | 9.5 |
| `poll` on all its machine's sockets | 5.7 | 8.0 | 8.1 | 11.9 |
| **one epoll for its machine, as lanes had** | 6.4 | 7.8 | **11.7** | **17.8** |
| `poll`, with a connection for each direction | 8.3 | 9.2 | 9.3 | 11.3 |
| and it only peeks | 6.0 | 7.7 | 6.8 | 9.1 |

So the earlier entry was wrong to clear epoll: it had tried only two processes. A shared one makes eight waiters take turns at its locks, and each takes the others' events.

## Method

Switches in shared memory changed within one job, as before. Different builds ran as jobs that were all alive at once and took 7 to 15 turns each on the same cores. Figures are trimmed means.
Compare only within a table, since the hosts' speed drifted by half in an hour. "Before" is ab0227f3. The switches are in 2daa7b40 and 096a3024.

| Pattern | |
|---|---|
| ping-pong | one way, between the first and the last rank |
| twins | every rank swaps 8 bytes with the rank at its own place on another node |
| mirror | the same with rank N - 1 - R, so each direction has another lane |
| halo | 2 KiB with up to four neighbours in a grid |
| diagonals | 1 KiB with three neighbours in the row above, and three below |
| all-to-all | `MPI_Alltoall` with blocks of 512 bytes |
| step | a small copy of the light main job's step |

## What each change gains

32 ranks as 4 nodes, on an idle host, at 096a3024:

| | ping-pong | of 8 KiB | twins | of 4 KiB | mirror | allreduce | halo | diagonals | all-to-all | step |
|---|---|---|---|---|---|---|---|---|---|---|
| before | 15.2 | 23.8 | 32.0 | 42.9 | 32.7 | 33.8 | 35.5 | 55.2 | 114 | 405 |
| **all changes** | 11.5 | 22.6 | 20.7 | 29.2 | 25.7 | 36.8 | 32.8 | 44.5 | 135 | 407 |
| but four lanes to a peer | 12.3 | 24.1 | 32.3 | 43.8 | 32.9 | 39.4 | 32.7 | 43.6 | 118 | 412 |
| but no peeking | 13.6 | 22.7 | 21.0 | 29.1 | 25.6 | 38.2 | 32.1 | 43.9 | 135 | 395 |
| but helpers read watched lanes too | 13.1 | 25.1 | 21.6 | 31.2 | 27.3 | 38.8 | 33.7 | 44.4 | 135 | 395 |
| but helpers write first packets too | 13.6 | 25.5 | 21.2 | 30.8 | 27.4 | 38.5 | 33.3 | 45.7 | 137 | 395 |
| old | 10.6 | 17.9 | 15.6 | 21.1 | 15.1 | 31.6 | 28.2 | 61.0 | 403 | 685 |
| MPICH 4 | 8.6 | 12.2 | 16.7 | 21.4 | 16.4 | 34.8 | 24.3 | 51.8 | 338 | 501 |

**A rank polls its own sources** (`LaneWatch`), and helps others only after some 5 µs. This and **more lanes** gain only together: with the shared epoll, eight lanes had given 26 against 31.
The 48 slots are now divided among the peers, so jobs of up to seven machines get 8 or 16 lanes to each. Larger jobs still have four, so machines of eight ranks there should be like the third row.

**Peeking.** Where no answer carries TCP's acknowledgement, the read that empties the socket sends one. A rank now leaves short arrivals in the socket until a look finds nothing else to do.
We did not suppress the acknowledgement for good: a sender with a small congestion window would then wait for the delayed one, 40 ms on older kernels. The agent never peeks, for the same reason.

**A row of sends is offered to helpers only.** Without that, ranks on their way out of a call wrote each other's half-finished rows. With 16 as 4, diagonals took 75 against 57, on a noisy host.

**Lanes open after 4 messages,** not 16, where every lane has a slot, and a dial that crosses the peer's no longer pauses the next ones. The first 64 rounds of a program of 32 ranks then took 12 to 14 ms.
The host was disturbed during the other settings' runs (34 to 214 ms), and with 8 ranks all took 7 to 16 ms, so **this gain is not shown**. Some of a short job's loss is page faults: each page of a ring seems to cost 5 to 10 µs at its first use.

## What it cost, and the repairs

| Found | Repair | |
|---|---|---|
| A collector with 15 lanes and no helper polled for 3 µs before each read. | It reads all that a poll has named (af2a7aff). | a step of 16 as 16: 478, from 512 |
| Two neighbours needed a poll and a read each. | Up to two lanes are read without a poll (17fa204d). | halo: 34.3, from 36.4 |
| An empty `MPI_Test` polled every lane that had ever brought a packet. | Polls age the sources too (9e3a627f). | 0.5 to 0.6, from 1.5; before 0.7 |
| The epoll had also noticed a program that replaces our descriptors, and a check in each wait failed `launch.unruly`. | `poll` asks for `POLLWRBAND`, which TCP never reports (86f4ab6b). | |
| A flood of 16 as 4 took 5 to 9% longer: three helpers polled twelve lanes before each read. | One poll lasts for a long read of each lane (39e54e8d). | median steps of 6.7 to 7.2 ms, from 7.3 to 7.5; before 6.6 to 7.2 |

With 16 as 2 the flood takes 4.9 to 5.0 ms against 5.2 to 5.3 before, and the defaults beside busy loops are level. We had no quiet host for either with 32 ranks.

Three costs remain. The light main job with 16 as 4 takes about 6% longer, 248 against 222 to 244. An allreduce takes about a tenth longer. An all-to-all of 32 ranks makes more writes, on more lanes, and takes a fifth longer.

## What failed

**A lane chosen by both ranks,** as twice the higher rank less the lower, is in 2daa7b40, with barriers that count for each lane. Both directions then share a connection, and no peek is needed.
But one rank's messages to several ranks of a machine no longer leave in one write, and that loses more:

| 16 as 4, in separate jobs | twins | mirror | diagonals | all-to-all |
|---|---|---|---|---|
| by both ranks | 12.1 | 12.4 | 61.5 | 84.2 |
| **by the sender, with peeking** | 13.0 | 15.0 | 50.5 | 60.5 |

| Trial | Result |
|---|---|
| every waiter helps at once | twins 16.2 against 13.0, but a step 194 against 210 |
| helping after 6, 48 or 128 looks | no better than 16 overall |
| sweeping all lanes at each look | allreduce 46 against 37 |
| sweeping at every fourth look | nothing |
| a collector leaves all reading to helpers | diagonals 73 against 45 |
| `sendto` and `recv` for `sendmsg` and `recvmsg`; no agent's epoll; no socket options | nothing |
| peeking always; or up to 20 KB | 3 to 5% slower exchanges; nothing |

## What is left

8 ranks as 4 nodes on the Zen 5, at 86f4ab6b:

| | ping-pong | of 8 KiB | of 32 KiB | twins | of 4 KiB | of 32 KiB | mirror | halo | diagonals | all-to-all | step |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **now** | 10.1 | 15.9 | 27.5 | 15.7 | 18.6 | 31.7 | 21.1 | 37.3 | 50.3 | 45.3 | 264 |
| before | 12.9 | 16.2 | 27.6 | 19.6 | 21.5 | 33.2 | 23.3 | 39.7 | 50.6 | 55.0 | 237 |
| old | 10.2 | 14.2 | 20.5 | 11.7 | 13.6 | 24.2 | 11.9 | 26.8 | 73.1 | 67.3 | 454 |
| MPICH 4 | 9.5 | 10.8 | 14.3 | 13.6 | 14.7 | 22.0 | 14.1 | 27.1 | 66.0 | 69.8 | 321 |

**Old used UDP,** whose exchange is 3 µs cheaper than TCP's. Bare TCP sockets between the same ranks, in the same job, took 9.8 where we took 13.5. To match old, all of MPI would have to cost about 1.5 µs.
A trace finds 1.6 outside the kernel, in pieces of at most 0.4, and the profile is flat. We send no more segments than the bare sockets do. The mirror also pays for an acknowledgement, since no rank is idle to send it.
Messages of 32 KiB are [pushes](pushes.md), and do not use lanes.

**16 ranks as 16 nodes** run the main job in 910 to 1,047 a step, against old's 917 to 1,017 and MPICH's 796 to 905. That is 0.85 of its speed, and the target of 1.0 is missed. The collector's core is the limit.
It reads 15 sockets, at 7 to 9 µs each, and then checks a tag and copies twice, about 2 µs for each result. Delivering its own packets straight to their receives would save one copy, and was not tried.

**NAS,** class A, 8 as 4, in turns of a few iterations: LU runs at 0.97 of the best of MPICH 4, MPICH 5 and Open MPI 4 (before 0.98, old 0.69). CG runs at 0.92 and 0.91 in two series (before 0.87 and 0.84).
SPECFEM2D took 1.58, 1.89 and 1.86 s, which is 0.98 of the better of MPICH 4 and Open MPI 4 (before 0.99). It did not run under MPICH 5.

## A second pass

Traces of the system calls showed three more costs. The switches are in 7558d3e6 and 4be6016d.

**A message within a node waited for the sockets.** In a job of several nodes a swap of 8 bytes between neighbours took 3.4 µs, against MPICH's 1.5. A round that has read packets now leaves the connections alone,
seven times in eight, which gave 2.7. A rank whose last packet went to a neighbour also looks 64 times at its inbox before it polls any socket, and both together gave 1.6 (9efcd04b).

**Helpers took a lane while its reader was sending.** That rank is back within microseconds, and then finds the lane claimed. Helpers now leave it alone for 32 to 64 sweeps (0302c6b2).
The price is that a packet for a rank that really has gone to compute may wait some 50 µs longer for a helper.

**A read in vain is not free.** It takes the socket's lock, and in the trace a read that met an arrival took 3 to 5 µs and not 1.2. So lanes are always polled first again, which undoes 17fa204d and removes its code.
With only two ranks, a swap now takes about 5% longer.

| 16 as 2, Zen 5 | ping-pong, both ways | twins | halo of 500 bytes | allreduce |
|---|---|---|---|---|
| neither | 23.1 | 17.8 | 23.2 | 29.8 |
| a grace of 8 sweeps | 22.5 | 17.6 | 26.3 | 27.9 |
| of 64 | 23.4 | 16.0 | 23.4 | 26.8 |
| always polling | 23.2 | 17.9 | 26.9 | 29.7 |
| that, and a grace of 64 | 23.4 | 16.6 | 21.5 | 24.8 |
| MPICH 4 | 17.3 | 13.4 | 18.9 | 23.5 |

What was built took that allreduce from 32.2 and 30.6 to 24.9 and 25.3. Helpers that sweep only at every 16th look of a long wait gained nothing steady.

**With 32 ranks as 4 nodes on an idle Zen 3, only the first change shows.** Three series, in which "before" is 10101d7a:

| | swap within a node | ping-pong, both ways | of 16 KiB | twins | halo of 500 bytes | allreduce |
|---|---|---|---|---|---|---|
| **bd6817b2** | 1.5, 1.5, 1.4 | 25.2, 32.5, 26.9 | 70, 70, 67 | 23.4, 24.1, 21.5 | 36.4, 33.3, 29.3 | 47.0, 45.6, 42.7 |
| before | 2.9, 2.8, 2.6 | 25.7, 30.7, 25.9 | 86, 73, 66 | 23.1, 24.0, 23.3 | 30.6, 31.0, 28.7 | 46.9, 47.4, 43.8 |
| old | 7.2, 2.6, 2.6 | 19.8, 25.0, 22.2 | 47, 59, 52 | 16.1, 17.4, 16.9 | 32.1, 26.4, 27.1 | 33.6, 35.3, 33.4 |
| MPICH 4 | 1.6, 1.7, 1.4 | 15.9, 20.7, 19.2 | 28, 37, 33 | 18.2, 17.7, 17.3 | 22.2, 22.9, 20.6 | 42.0, 39.9, 36.6 |

That halo may have lost 5%. **Both regressions against old remain,** at 1.2 to 1.5 times. MPICH, on TCP with no tags, does not reach old's twins either.
On the Zen 5, one way of 16 KiB spends 9 µs in the write, 2.5 to 4.5 in the read, and about 4 in our tags and copies. Only UDP would shorten the first.

The main job there, in µs a step, from three turns of `compare.py`:

| | flood | mixed flood | light | defaults |
|---|---|---|---|---|
| bd6817b2 | 18,307; 19,791; 21,250 | 20,056; 20,584; 21,456 | 386, 410, 427 | 956, 978, 1,001 |
| before | 20,438; 18,096; 19,150 | 20,601; 23,244; 21,829 | 392, 413, 408 | 978, 972, 1,008 |

Taking turns within a run, the light job with halos of 2 KiB was 4 to 5% faster in all three series. With halos of 1 MiB it did not move. Nor did the light job as 16 nodes, which ran at only 0.7 to 0.85 of Open MPI's speed there.
A flood of 32 ranks, taking turns on the Zen 5, had steps of 15.9 and 16.0 ms, against 15.8 twice before, and 15.9 and 15.5 without the two changes to lanes.
