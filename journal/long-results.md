# Long results at a collector

**Problem.** Above 64 KiB a message is a rendezvous. A collector receives one result after another, so it paid a round trip for each, and waited that long for a sender that had no core just then.
From 64 crowded machines a step of 83 MB took 371 ms with results of 100 KiB, against MPICH's 25. If only one result in 40 was long it took 129 ms against 36. Results of 32 KiB took 198 against 27,
because they were pushed on connections, overtook their senders' other packets, and had the collector poll all its sockets. Those are single runs of `bench/driver/compare.py intake-64-*` on an idle host of 32 cores.

**Roofline.** A long result should cost no more for each byte than one of 64 KiB. The rest is the [agent's intake](collector-intake.md).

## The designs

| | |
|---|---|
| A. A higher eager limit | Packets of 256 KiB, and no connections for a rank that receives by wildcards. The commit "Try a higher eager limit for collectors", which the next removes. |
| B. Fetching ahead | The collector asks for the data of many waiting messages at once, into free slots of its pool. |
| C. B, and data that comes unasked | The collector invites its senders to send the data in line, before the envelope. **Kept.** |

The plan had only A and B. C came from asking where fetched data would stand in the queue: a sender has put its whole burst on the path before it reads the request, so the data comes behind all of it.
The collector must then move the burst through its pool to reach one long result, and may overflow. B alone did: with a few long results it had one to three recoveries in each short run, and C had none.

These are ms a step, as three alternating runs on that idle host (AMD EPYC). All three designs had an unfinished version of the agent's reader threads.

| Results | A | B, 16 MiB ahead | C | MPICH 4 |
|---|---|---|---|---|
| 32 KiB | | | 27, 29, 28 | |
| 64 KiB | 29, 32, 31 | | 32, 28, 31 | |
| 65,544 B | | | 32, 32, 31 | |
| 100 KiB | 31, 30, 29 | 44, 47, 41 | 29, 31, 29 | 27, 26, 27 |
| 256 KiB | 33, 36, 34 | | 35, 38, 34 | |
| 300 KiB | **257, 277, 265** | | | |
| 1 MiB | **239, 243, 263** | 53, 62, 46 | 40, 38, 45 | 27, 28, 29 |
| 2 MiB, which C only fetches | | | 57, 64, 60 | |
| one in 40 is long | 29, 31, 30 | 47, 49, 48 | 35, 39, 41 | 37, 42, 38 |
| 200 B to 1 MiB | **198, 213, 204** | | 33, 31, 33 | |
| 100 KiB, a probe before each | | | 33, 31, 32 | |
| 100 KiB, a window of 64 receives | | | 32, 32, 54 | |
| 100 KiB, by rank, so only fetched | | | 41, 37, 47 | |
| 1 MiB from each of 255 machines, 255 MiB in all | | | 235, 225, 239 | |

So A only moves the cliff, and would make every ring and record four times as large. It does beat C by a quarter where a few results are long. C has no step at 64 KiB, but **it missed the aims of 1.5 and 2 times MPICH's speed:**
it reached 0.9 at 100 KiB, 0.7 at 1 MiB and 1.0 with mixed sizes. Eager results of 32 and 64 KiB are no faster, so the rendezvous is no longer what limits it.

**What each part gained by itself,** in the same runs:

| | |
|---|---|
| unasked data | 1.5 times at 100 KiB, 1.3 at 1 MiB, and 1.25 with a few long results |
| unasked up to 1 MiB, not 256 KiB | 32 against 59 ms for 200 B to 1 MiB. One fetched size among unasked ones brings back B's queueing |
| fetching 16 MiB ahead, not 4 | 53 against 107 ms at 1 MiB |
| the sender's copy | nothing here (29 against 29), since this job's sends do not block. It is for blocking senders, whose next result would wait. A unit test shows that, and nothing has timed it |
| the reader threads | 29 against 51 ms at 100 KiB |

As 4 nodes of 4 ranks on a busy host, a flood with a few long results took 13, 11 and 17 ms a step, against 33, 28 and 31 before. One of equal results took 13, 10 and 16, against 11, 11 and 13.

## Why it looks as it does

- **The envelope comes last.** If it came first, a wildcard receive would match a message whose other half waits for the flow's next loan, and all other senders' data would pile up in the pool meanwhile. That was reasoned, and not built.
  The price is a second copy of all but the last 64 KiB, which probably explains the slope from 100 KiB to 1 MiB.
- **The data is only a cache.** Its slots count as free for admission and grants, and it is dropped when a message needs them. So the arguments for order and progress, and the spin models, are unchanged.
- **A piece is taken only if it is the next that is missing.** After a drop and a second request, the two answers then need no numbers to tell them apart. The planted bug `fetched_piece_out_of_turn` breaks that rule.
- **The invitation rides on every clear-to-send and fetch,** so the collector keeps no state for it. After a drop it is withdrawn until 16 times the wasted bytes have come.

## Wrong guesses

- **That a small window would win, by staying in the caches.** A deeper one hides a sender's wait for a core, which matters more. The limit is gone, and a collector now fetches as much as its pool holds.
  After that, results of 2 MiB took 54 and 42 ms on a busy host. It has not been timed on the idle one.
- **That the sender's copies could share the send limit,** as those of pushes do. They stay until the receive, and an independent tester deadlocked a program that had sized the limit for its blocking sends. They now have room of their own.
- **That any four senders of long messages make a collector.** The same tester found seven senders of 4 MB up to twice as slow, since they had lost their connections. Halos of 300 KB that six neighbours received by wildcards
  were twice as slow too. So longer messages than 1 MiB, and the rank's own long sends, now count against the role.
- **That releases could simply wait for a lift.** A trial that sent them eight at a time hung, since a send without a copy waits for its own. It needs a flag on the envelope, and its gain is unknown.

## Left

- 255 senders of 1 MiB each reach only half the rate of 64. Their unfinished messages together exceed the pool, 10 to 12% is dropped, and the collector falls back on fetching.
  Loans that end at the end of a message would cure that, and would let the data go straight into a posted receive.
- A wildcard receive takes the oldest envelope even if a later one's data has come. So fetching waits for the slowest sender.
- A job's first burst is always fetched, since nobody has been invited yet.
- **By rank, 100 KiB is unsteady on a busy host:** 48 to 217 ms at loads of 80 to 200, with 2 to 11% sent twice, where wildcards took 38 to 47. The suspects are pushes on the connections that such a collector still dials.
  Forbidding its dials gave 71, 136 and 66 ms against 143, 48 and 160, and as much waste, so that was not kept.
- Pushes can still overtake a burst from a sender that has not been invited, as when fewer than four send.
- **An overflow in every step** was not worked on. `compare.py overflow` gave 0.77 of a huge pool on a host at load 100, where runs differed by half and two had too few recoveries to count.

## Checks

The simulator draws the limits for each rank, and 100,000 seeds passed with the first version. `endpoint_fuzzer` has collectors, and ran 600,000 inputs under ASan.
With the role switched off, 7 of the 12 tests in `prefetcher_test.cpp` fail. Three of the others say who must not be invited, and two check truncation and a cancel.
