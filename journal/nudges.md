# Nudging a lost last segment

## The problem

TCP repeats a lost segment at once if a later one arrives, and otherwise only when a timer runs out. A halo or a sum is a few segments, so most losses are of a last one.
The timer takes 200 ms by default, 20 ms on our sockets, and 8 ms at best on a kernel of 250 Hz. Every rank waits for it.

One run of each on an idle host of 32 cores, before any nudge, in µs a step. The job is 16 ranks as 4 nodes with halos of 16 KiB and a sum. The peers had `tcp_rto_min_us=8000`.

| `bench/driver/compare.py` | Sluice | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 |
|---|---|---|---|---|---|
| `loss-0.1` | 728 | 724 | 957 | 851 | 1,203 |
| `loss-1` | 2,501 | 4,776 | 3,523 | 4,020 | 5,735 |
| `loss-1-128k` | 8,730 | 6,737 | 5,869 | 5,983 | 8,555 |
| `loss-1-16-nodes` | 4,804 | 6,483 | 7,151 | 8,291 | 6,768 |

## The rule

`protocol/common/tail_watch.h` has it for every path. If a writer's last bytes are unacknowledged after two least round trips and 100 µs, it writes a frame that says nothing new.
If something was lost, that segment arrives behind a gap, the receiver's kernel reports it at once, and the sender's repeats it.

- **Only a process that has seen losses nudges.** TCP delays its acknowledgements wherever traffic goes both ways, so on a clean network nearly every write would be followed by a nudge in vain.
  Each repeated segment that was not needless pays for 4,000 nudges, which at some 5 µs each cost about one wait for the timer. Without that budget there is no timer, and one `TCP_INFO` in 50 ms.
  So the first loss of each process still waits.
- **Nothing is added to a queue.** There is no nudge while the socket has unsent bytes, or while its smoothed round trip exceeds twice the least by 4 ms.
- **One nudge is enough,** since it exposes any loss before it. More follow, at doubling intervals, only while the kernel says that it is repairing.

## What the lanes' nudge gains by itself

Three runs of each in turn at `dffdc693`, on an idle host of 32 cores, in µs a step. Without nudges is the same build with a budget that stays empty. The second turn was disturbed by the host.

| | without nudges | with | MPICH 4 | Open MPI 4 | against the better peer | target |
|---|---|---|---|---|---|---|
| `loss-0.1` | 768, 678, 727 | 588, 713, 574 | 795, 1,023, 864 | 837, 831, 978 | 1.42 | 1.4 |
| `loss-1` | 2,159, 2,496, 2,429 | 760, 1,046, 799 | 3,886, 3,608, 3,324 | 3,671, 4,212, 3,697 | 4.5 | 3 |
| `loss-1-16-nodes` | 4,020, 6,542, 4,927 | 1,328, 2,509, 1,519 | | | | |
| `loss-1-128k` | 8,343, 10,072, 7,395 | 7,236, 9,584, 8,016 | | | | |
| `stencil-4-light`, no loss | 384, 513, 368 | 376, 622, 372 | | | | |

The p99 step at 0.1% fell from 7.2 ms to 1.0. **The 1.42 has no margin:** against MPICH's 724 of the first table it would be 1.23. Halos of 128 KiB gain nothing, since their connections have no nudge,
and they stay behind the peers' 5,900. The lower timeout by itself changed nothing that these runs can show. The 100 µs and the 4,000 were estimated, and not tuned.

## Where it runs

| Path | Its nudge | State |
|---|---|---|
| lanes | a credit | live; the simulator has every fourth machine nudge all it can |
| links | an empty frame | in `cdaa3c61`, and taken out. It passed the simulator, the planted bugs, its unit test and 12 drawn jobs under loss, resets and stops. **It lacks a run of the fault tests and `make test-verdict`.** Where ranks share cores or a round trip exceeds 0.5 ms, there are no lanes, and so no nudges yet |
| the ranks' connections for large messages | none | not built, since they were about to be replaced. `2239de2d` has the hook for the one socket of a pair, which was taken out too. It passed 6,000 seeds |

A recovery has a nudge of its own for links, after 45 ms (`Stream::chase`). It needs no earlier loss, and is not merged into this rule.

With all three hooks, `bench/racks/run.py racks-32` took 15.5 s, and the cable carried 110,971 packets. Without them it took 15.4 s and 110,406. Those were single runs on a busy host.

Sockets also keep the system's `tcp_rto_min_us` now if it is below our 20 ms. We had raised it, while the peers had 8.

## Options that were turned down, none of them built

| Option | Why not |
|---|---|
| Always nudging after 200 µs, as a first prototype did | It adds a segment to most steps of a clean network. |
| A byte of urgent data, which the agent could send on any socket with no framing | A second one before the first is read puts the first into the stream. |
| Waiting for twice the smoothed round trip | Delayed acknowledgements make that as long as a step. |
| Nudging from a timer while the program computes | The timer's interrupt costs more than the nudge. A rank looks while it waits or tests. |

## What it cannot do

- It lets no more be in flight on a slow link. That was not tried; [the flight limit](flight-limit.md) has the earlier trials.
- If the congestion window is full, no nudge leaves. After a few losses Reno's window is a few segments, so long messages still meet the timer.
- The smoothed round trip also grows with delayed acknowledgements. A connection that is written once in tens of milliseconds may thus seem to have a queue, and get no nudges.
