# The collector's intake: fewer packets, not more credit

**Problem.** With 4,096 ranks on 512 one-core machines, a step of the main job took 790 ms, nearly all of it while the busiest collector
took in its results at 120 to 160 MB/s. We had two suspects: above 255 machines an 8 KiB result exceeds the standing credit and
first waits a round trip, and it is copied seven times. Neither turned out to be what limits the job.

## On slow machines, the collector pays for packets

`time_incast` runs the shipped protocol with a cost for each packet and each byte, fitted to those machines. It gives 140 MB/s for such a step,
which is close to what was measured. The 83 MB account for 290 ms of the collector's core, and its 3,600 packets for 270 ms. Only 511 of
those had to carry data. A typical flow sent a request that covered only its first rank's results, then data and a second request,
and then data again; and it was sent two loans and a refill of its standing credit.

    build/tests/time_incast --machines 512 --burst 2 --uneven --prefill 0 --late-ms 0 --rank-skew-us 500 --steps 6

Each row adds to the one before, and is the mean of the last five steps. The last column has 5 ms between the ranks of a machine, and agents
that need 1 ms to get their core (`--rank-skew-us 5000 --wake-us 1000`).

| | packets in | out | step, ms | with slow ranks |
|---|---|---|---|---|
| before | 2,299 | 1,328 | 592 | 530 |
| a loan includes the next standing credit | 2,019 | 950 | 543 | 488 |
| a link is lent a whole batch at once, and acknowledges every 640 KiB | 1,518 | 645 | 485 | 477 |
| 1 MiB for each link, not 512 KiB, and an acknowledgement every 1,200 KiB | 959 | 373 | 434 | 463 |
| a request is for as much as the flow's last burst | 861 | 335 | 423 | 450 |
| no refill for a flow that is waiting for a loan | 858 | 325 | 420 | 452 |
| **kept: all that, but acknowledgements every 384 KiB as before** | 859 | 421 | **429** | **456** |

So the model promises 1.38x, or 1.16x with slow ranks. **[On 512 real machines it gained nothing](second-thousand.md#the-main-job-did-not-get-faster).** The model charges a long frame as one
packet, so it probably flatters the merging of data at the relays. The small packets that are gone are gone on any network.

The total that is lent has not changed, so neither has the drain. With a nearly full pool on 1,000 simulated machines a recovery takes 15 ms before and after,
and the bytes resent fall from 2.6% to 1.7%. The price is that a relay may hold 1 MiB for each next hop.

## What lost

Commit `a0d9c81` has these, and the switches of the last section, behind environment variables or options of `time_incast`.

| Idea | Result |
|---|---|
| No round trip: 9 MiB of standing credit, which fits one result from each of 1,000 machines | 20% of the bytes were resent at an overflow, against 1.5%. Without an overflow it was slower too, 272 ms against 222, because more data came in small frames. The round trip costs an incast nothing, since the collector is busy meanwhile. |
| Lending 8 or 16 MiB, before the changes above | 820 ms against 620. When the budget never runs out, each credit leaves alone. |
| Asking for 25 or 50% more than the last burst | Between 3% better and 3% worse. |
| Fewer acknowledgements on links | 1 to 2%, for three times the replay buffers. |
| Acknowledgements and refills that wait for a frame to ride on | A quarter fewer packets out. Under 1% on 512 machines, 4 to 7% on 16 to 64, and nothing on loopback. A late refill can cost a fast program a round trip, and the drain needs a way to flush them. |

## On one host, the cores are the limit

The main job with 512 ranks as 64 local nodes did not move. On a quiet 32-core machine, with four alternating runs each, a step took 19.9 to 20.4 ms
at p50 at `f397937`, 20.2 to 21.2 just before these changes, and 20.1 to 21.1 with them. We had expected the collector's agent to decide it, as it spends 1.9 of
its 6.7 ms a step in sending. A timeline of the step, taken on a faster machine, shows why it does not:

| ms after the first rank begins | as 64 nodes | as one node, with no socket |
|---|---|---|
| the last rank has finished computing | 11.8 | 10.0 |
| the last rank has its halos, and has sent its results | 13.5 | 10.3 |
| the busiest collector has them all | 16.3 | 14.5 |
| the next step begins | 16.6 | 14.8 |

Until the last rank has computed, all cores are full, and the collector gets only its share of one. Taking the agents away altogether gains 1.12x, which bounds
what threads in the collector's agent could gain, so we did not build them. All copies in ranks and agents together are 6% of the processor time, and
the kernel's 2%; the job's own arithmetic and checks are half. No copy was removed.

## What flow control still needs

Large messages no longer pass through the agents, so we switched each remaining limit off in turn. These are bytes resent with 256 ranks as 64 local
nodes, in two runs each. The jobs are short and the pools are prefilled, which makes the shares larger than on a cluster.

| | a flood at an empty pool | at a nearly full one | a storm of eight |
|---|---|---|---|
| before the changes above | 2.2%, 2.2% | 8.2%, 8.6% | 13.4%, 13.4% |
| after | 1.7%, 1.5% | 6.1%, 6.5% | 12.1%, 11.2% |
| without the inbox that shrinks near an overflow | 2.7%, 3.0% | 6.5%, 6.7% | 14.1%, 12.8% |
| without the smaller loans for a pool's last 2 MiB | 2.8%, 2.6% | 8.9%, 6.8% | 14.9%, 14.8% |
| without standing credit that grows | 0.8%, 0.6% | 6.7%, 7.7% | 11.1%, 11.1% |

The first two still earn their place, since it is eager messages that overflow a pool. So do the quotas at the source, which are all that bounds its memory,
and the heavy pairs' credit, without which a halo on 1,000 machines would have 2 KiB.

**Standing credit that grows is gone.** It followed the network's rate, up to 12 MiB. It doubled the bytes resent in a flood, and made three of the agent's memory
bounds several times larger. These are p50 steps of the main job in ms, as the median and range of four alternating runs on a quiet 32-core machine. All digests agreed.

| | before the new lending | with it | and with 2 MiB fixed |
|---|---|---|---|
| 512 ranks as 64 nodes | 19.95 (19.8 to 20.8) | 19.71 (19.3 to 19.9) | 19.59 (19.5 to 20.1) |
| 128 as 16 | 4.86 (4.76 to 4.98) | 4.80 (4.71 to 4.87) | 4.93 (4.87 to 5.00) |
| 32 as 4, little compute | 0.69 (0.44 to 0.70) | 0.55 (0.53 to 0.67) | 0.57 (0.48 to 0.70) |
| 16 as 16 | 0.92 (0.92 to 0.96) | 0.90 (0.87 to 0.93) | 0.90 (0.85 to 0.93) |
| 16 as 2, with 16 times the results | 3.39 (2.80 to 3.56) | 3.20 (2.93 to 3.35) | 3.51 (3.10 to 3.74) |

Removing it probably costs 3% with 16 nodes, and perhaps 10% in the last row, where the ranges overlap. On the slow cluster it never grew. On a fast network of
hundreds of machines it would have spared a lone 8 KiB message its round trip for credit, and we have no such network to measure that on.
