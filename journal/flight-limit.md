# Holding large data in flight to what drains in time

## The problem
A recovery waits until the ranks' connections have nothing unacknowledged, and only the sockets' buffers, 2 MiB each, bounded that.
With halos of 1 MiB on 48 machines, 54 of 55 recoveries took over 100 ms. No earlier run on many machines had used connections.

The floor is what two waves on bare sockets take, which was 20 ms on those machines, and the time for one round trip's worth of data.

## Options
| Option | |
|---|---|
| A fixed `SO_SNDBUF` of 32 KiB | An earlier trial gave medians of 14 to 16 ms behind the shaper below. It would throttle any fast or distant network. |
| `SO_SNDBUF` that follows the rate | Not built. The kernel's wake-ups would come free. But most systems cap it at 416 KiB, and setting it ends the automatic sizing for good. |
| One budget in the machine's shared memory | Not built. It needs words that a stopped rank or a stray store cannot spoil, and it misses a bottleneck at the receiver. |
| Leaving this data out of the drain | The promise is a drained network. It also gains nothing: see below. |
| **Each connection may hold what it delivers in 8 ms and two round trips** | The shares of any bottleneck add up to its rate, so the limits add up to that time. It needs no shared state. |

The rank reads `SIOCOUTQ` before each write. No event reports an acknowledgement, so a write that is held back sets a timer.
The weak point is a connection that was measured alone, and then starts together with others. So each burst starts with a quarter of the limit.
In the unit test of that case the queue reaches 65 ms without this rule, and stays under 30 with it.

## On one host
Eight network namespaces with four ranks each, behind ports of 300 Mbit/s with deep queues. The pool has 4 MiB, and the job is
`main_job --collectors 1 --collect-at-end --prefill 3800K --burst 8 --late-every 1 --late-ms 200 --rest-ms 25 --steps 15 --halo 4M`.

| | median of each run, ms | longest | over 100 ms | 15 steps, s |
|---|---|---|---|---|
| bd9037a, on a busy host | 129, 108, 135, and a run with one recovery of 7 | 280 | 49 of 73 | 18.6, 18.7, 18.6, 20.0 |
| the limit alone (14d8d813), in turn with it | 11 | 18 | 0 of 22 | 17.3 |
| with pushes, in turn with it | 14, 17, 16 | 132 | 1 of 83 | 17.0, 16.9, 17.2 |
| with pushes, on an idle 32-core machine | 10, 10, 10 | 16 | 0 of 62 | 16.8, 16.4, 16.3 |

In the one slow recovery an agent's timer was 55 ms late, and four of the eight were excused as frozen. The host was running several builds.

**Leaving the connections out of the drain** was tried later, at `b020b2b0`, in two turns on 8 cores. It does not replace the limit, because the recovery's own records wait in the same queues.

| | median of each run, ms | longest | over 100 ms | 15 steps, s |
|---|---|---|---|---|
| the limit, and a full drain | 11, 10 | 22 | 0 of 39 | 16.6, 16.4 |
| the limit, and the connections left out | 11, 11 | 22 | 0 of 41 | 16.7, 16.4 |
| no limit, and the connections left out | 56, 83 | 186 | 10 of 42 | 19.2, 18.5 |

A stream of 1 MiB messages on loopback made 2.14 GB/s (1.86 to 2.49) with the limit, and 2.14 (1.97 to 2.43) without, as means of six runs in turn on a Zen 3.

## The question for real machines
One host shows the slow drain only behind a shaper, with round trips of microseconds and a steady rate. On 48 machines of 8 cores,
round trips take 3 ms and the rate varies. Does the limit bring 100 of 100 recoveries under 100 ms there, and does it cost the steps anything?

The machines were virtual, with an MTU of 60,000, and their tunnels use their own cores. The pool had 64 MiB, and every byte was checked. The job was
`main_job --collectors 1 --collect-at-end --prefill 56M --burst 6 --late-every 1 --late-ms 200 --busy-ms 200 --rest-ms 25 --halo 1M`.

| | recoveries | median, ms | longest | over 100 ms | a step, ms |
|---|---|---|---|---|---|
| bd9037a | 23 | 217 | 427 | 22 | 704 |
| **22f790cc** | 122 | 36 | 72 | **0** | 646 |
| at least four packets in flight, and ample standing credit | 161 | 42 | 142 | 7 | 485 |
| two idle waves on bare sockets, radix 4 and 10 | 2,000 | 21 and 19 | 107 | 1 | |

At 22f790cc the median phases were 3.8 ms of alert, 25 of drain and 7.3 of resume. In 108 of the 122, the longest single delay was a link's
data that arrived after the stop, and in none was it a late timer. So on these machines the drain waits for the network, and not for a core.
46 machines and 15 links were fenced in all.

Then the light job with `--burst 1 --halo 1M`, without overflows, in two turns of 7 s:

| time, and least bytes | bd9037a | no limit | **8 ms, 32 KiB** | 20 ms, 32 KiB | 8 ms, 128 KiB | 8 ms, 256 KiB |
|---|---|---|---|---|---|---|
| a step, ms | 377, 402 | 441, 388 | 417, 370 | 245, 267 | 251, 255 | 224, 208 |

**We had expected a limit only to cost speed. A moderate one nearly doubles it,** probably because full queues make this network lose packets.
Ours gives that gain away again. 32 KiB is less than one packet there, so a slow connection probably waits for delayed acknowledgements.

So a trial, whose code is gone, let each connection have four packets in flight. It is the third row of the first table: its light steps took 191 and 201 ms against
bd9037a's 383, but it broke the promise, and was taken out. **That run was not clean.** It was also the first with ample standing credit (159aab25), which
puts more on the links, and the delays in the four slow recoveries that we read were all of links' data. A run to separate the two failed, because its library and launcher were
of different builds.

## With lanes and ample credit

The same job, on two more clusters of 48. Lanes do not open at their round trips.

| | recoveries | median, ms | longest | over 100 ms | two idle waves on bare sockets, median |
|---|---|---|---|---|---|
| `b01dc834` | 102 | 33 | 99 | 0 | 10 |
| that, with [a trace](pausing-ranks.md#what-each-phase-waits-for) | 52 | 35 | 86 | 0 | |
| `148cf19c`, on slower machines | 102 | 41 | 105 | 1 | 18 |

In the slow one the collector's machine heard nothing on any link for 84 ms, while its timer ran on time. A collector cannot be fenced, so the drain waited.

Ample credit with today's limit thus has 1 of 256 over, which points at the looser limit as the cause of the 7 of 161. That limit was not run again, so this is no proof.
The near doubling of the light steps that a looser limit gave is still not taken.
