# Where the main job's time goes at full size

**The question.** One host shows what a collector's machine can take in, but not what 4,096 ranks on 512 machines wait for: its round trips are too short, and its machines share cores.
Which phase holds the step there, how long is its tail, and how far is it from bare sockets on the same machines? Only 512 real machines can say.

## Method

No more than 500 machines could be had, so the job had **4,000 ranks on 500 machines,** at `e852d820`. The four collectors' machines and the last one had 8 cores, and the others one core for their 8 ranks.
They are virtual machines of several kinds, whose network is tunnels that use their own cores, with round trips of 3 ms or more. Every byte was checked.

    sluice run -n 4000 --nodes 500 ... build/bench/main_job --steps 30 --warmup 2 --late-every 0 --timeline FILE
    bench/scale/timeline.py FILE 0

A machine has ended a phase when its last rank has. Times are medians over the steps, and count from when half of the machines had begun the step. The clocks were related by round trips: to 2 ms at the median, and 9 at worst.
Processor time is from the kernel's counters over all timed steps. A second run gave 398 ms a step, and shares within three points.

## The table

**A step took 401 ms, and the slowest of 30 took 586. The limit is about 330 ms:** 85 MB at the 283 MB/s that bare sockets brought to one machine, and 27 ms for one bare wave up and down, and 3 ms of arithmetic on a shared core.
That limit is the test network's. With a card of 25 Gbit/s it would be about 30 ms, and [the collector's machine](reader-threads.md) would decide.

| Phase | Half had ended, ms | 90% | The last | Long tail | A machine's stay: typical, slowest 1% | Share of machines' time, up to the step's 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| compute | 1 | 15 | 117 | 102 | 0.6, 8 | 0% | they left the last sum late |
| halo | 17 | 49 | 148 | 99 | 13, 112 | 5% | they waited for those neighbours |
| results | 17 | 51 | 386 | **335** | 0, 3 | 0% | more work: machine 0 has the busiest collector, and was last in 27 steps of 30 |
| sum | 401 | 416 | 528 | 112 | 383, 577 | **95%** | slower machines: see below |

| Share of processor time | Computing | Sending and receiving: ranks | the agent | the kernel and tunnels | On disk | Taken by the hypervisor | Idle, waiting |
|---|---|---|---|---|---|---|---|
| mean of all machines | 0.8% | 0.8% | 1.6% | 6.2% | 0 | 7.6% | **83%** |
| machine 0, of 8 cores | 0.1% | 11.5%, mostly the collector's spinning | 13.7% | 19% | 0 | 8.8% | 47% |

**So the machines wait in the sum, and what they wait for is one collector's intake.** It took 216 MB/s, or 0.76 of the bare rate, which was measured on another machine. Its agent used 1.1 cores for that.

**The sum's tail is the hypervisor's.** A machine that left the sum over 40 ms after the median had lost 19% of its processor time to the hypervisor, against 4.6% for the median machine, and the worst lost 47%.
Some came in runs of neighbours, whose parent in the tree was such a machine. I had guessed at plain freezes. But with no job running, the longest freeze of any machine in 400 ms was only 29 ms at the median, and 0.5% of the time was lost. The losses come when all machines work at once.

## Pushing it

One run of each on the same machines. The collector of the first three is the machine on which bare sockets were timed.

| Case | Sluice | Bare sockets | Ratio |
|---|---|---|---|
| 120 MB of 8 KiB results at one collector | 333 MB/s | 283 directly, 247 through relays | 1.18 |
| 126 MB, from 200 B to 1 MiB | 220 MB/s | | 0.78 |
| 126 MB, of about 100 KiB | 184 MB/s | | 0.65 |
| a sum alone | 33 ms; slowest 1%, 108 | 27 for one wave | 0.82 |
| halos and a sum, with no results | 140 ms; 290 | not run | |
| 58 recoveries with computing ranks | median 92 ms (alert 10, drain 45, resume 34); 25 over 100 | two idle waves: 54; 2 to 8% over | 0.58 |

With no results, half of the machines ended their halos after 12 ms, 90% after 36 and the last after 113. The sum took 27 ms from there. So that step is the tail of the slowest machine, and the machines were idle for 84% of it.

## What follows

1. The intake is the step, so it stays first. With equal small results it is at this network's limit. **Long results are not:** each sender has one or two, so their round trips show.
2. A sum in which more machines relay waits for more stalls. A swap along rows and columns, written in plain MPI, took 102 ms where the tree takes 33.
3. A recovery is furthest from its floor. It fenced 8 machines on average, of the 10 that it may, so it often had to wait for a stalled one.

## After the landing area, whole loans and leaner lanes

**The question.** Those were timed on one host, where a round trip is short. Do they close the gap for long results on real machines, do trees of two levels shorten a recovery there, and where does the step's time go now?

The same shape ran on 500 other machines, with a draft of `221ae7f5`, trees of radix 22, and no nudges on connections yet. **A step took 315 ms, and the slowest of 30 took 690.**
Bare sockets reached only 196 MB/s there, and our own best rate was 351. By that rate, with one wave and the arithmetic, the limit is about 270 ms.

| Phase | Half had ended, ms | 90% | The last | Long tail | A machine's stay: typical, slowest 1% | Share of machines' time, up to the step's 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| compute | 1 | 7 | 73 | 66 | 0.6, 4 | 0% | they left the last sum late |
| halo | 9 | 23 | 96 | 73 | 8, 71 | 3% | they waited for those neighbours |
| results | 9 | 23 | 303 | **280** | 0, 1 | 0% | the busiest collector, in 28 steps of 30 |
| sum | 315 | 323 | 382 | 59 | 305, 684 | **96%** | slower machines: one was last in 10 steps |

| Share of processor time | Computing | Sending and receiving: ranks | the agent | the kernel and tunnels | On disk | Taken by the hypervisor | Idle, waiting |
|---|---|---|---|---|---|---|---|
| mean of all machines | 0.9% | 0.8% | 1.8% | 6.4% | 0 | 3.1% | **87%** |
| machine 0, of 8 cores | 0.1% | 10.7% | 11.0% | 15.5% | 0 | 1.8% | 61% |

**The step is shorter than in the first table because these machines were better, and not because of the code.** Old and new took turns:

| | `e852d820` | The new paths |
|---|---|---|
| the main job, ms a step | 331, 291, 285; on a third set of machines, 392 | 318, 361; 413 |
| 8 KiB results, MB/s | 320 | 351 |
| 200 B to 1 MiB | 276, 141, 300 | **143, 61, 126** |
| about 100 KiB | 245, 142, 268 | **187, 57, 80** |

**So the run found a loss that no run on one host had shown.** Where most ranks seldom send, a new rule of the prefetcher made each uninvited result cost a round trip. I first blamed the tickets. [The rule is gone](whole-results.md), and `e0f8b4a7` ran on the third set, where bare sockets reached 244 MB/s:

| MB/s | `e852d820` | `e0f8b4a7` | Against bare sockets |
|---|---|---|---|
| 200 B to 1 MiB | 246, 242, 203 | 225, 233, 196 | 0.92 |
| about 100 KiB | 275, 258, 194 | 309, 290, 260 | 1.19 |

Mixed sizes are thus 3 to 9% slower than before, and results of 100 KiB 12 to 34% faster. The floor ran once on each set, and moved by as much as we did, so read those ratios as "about level".

**Trees of two levels gained next to nothing.** Of 79 recoveries with radix 22 the medians of two runs were 61 and 62 ms, and of 81 with radix 16 they were 65 and 63. One of each was over 100 ms. Two idle waves took 45 ms, and 1% of those were over.
The first set had given 92 ms with the same protocol, so the machines decide more than the tree does.

## What stands in the way

The step takes about 1.2 times this network's limit, in both tables. The collector's machine is half idle while it takes in what bare sockets do, and nearly all others wait for it.
So these machines cannot show a faster intake. That needs a real card of 25 Gbit/s or more, and until then [one host](landing-area.md) is the better measure. They remain the only test of round trips and stalls at full size.

## After postcards, loans, detours and the view of slow jobs

**The questions,** none of which one host can answer:

1. On 500 machines: where does the step's time go now? How far are a step without results, a sum and 300 recoveries from bare sockets, timed in turn with them? Do datagrams help or harm on a network that stalls?
2. There too: what do a lost machine and a dead path cost a job of 4,000 ranks, and does the report name a slow rank among machines that differ anyway?
3. On 64 machines with a core for each of 8 ranks, which is the users' layout: are we ahead of MPICH, whose ranks spin and so cannot share cores?

### On 500 machines

The same shape as above, at `8d8684ff`, which has postcards, loans, detours, cards and the view of slow jobs, but not the collector's shortcuts or the way round a stalled relay.
**A step took 479 ms, and the slowest of 21 took 583. The limit is about 370 ms:** 85 MB at the 253 MB/s of bare sockets, one bare wave of 30 ms, and the arithmetic. A later run took 410.

| Phase | Half had ended, ms | 90% | The last | Long tail | A machine's stay: typical, slowest 1% | Share of machines' time, up to the step's 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| compute | 1 | 14 | 102 | 88 | 0.6, 6 | 0% | they left the last sum late |
| halo | 14 | 42 | 116 | 74 | 11, 90 | 4% | they waited for those neighbours |
| results | 14 | 43 | 465 | **422** | 0, 2 | 0% | the busiest collector, in all 21 steps |
| sum | 479 | 493 | 559 | 66 | 458, 638 | **96%** | no machine was last more than three times |

| Share of processor time | Computing | Sending and receiving: ranks | the agent | the kernel and tunnels | On disk | Taken by the hypervisor | Idle, waiting |
|---|---|---|---|---|---|---|---|
| mean of all machines | 0.7% | 0.8% | 1.6% | 5.7% | 0.1% | 4.3% | **87%** |
| machine 0, of 8 cores | 0.1% | 11.1% | 11.5% | 17.3% | 0 | 7.0% | 53% |

| Case | `1acfa99d` | `8d8684ff` | Bare sockets, in turn | Ratio |
|---|---|---|---|---|
| the main job, median ms | 457 | 478, 410 | about 370 | 0.77, 0.90 |
| the same with `--encrypt on`; with two flows for each connection | | 422; 467 | | |
| mixed results, MB/s | 269, 352, 191 | 210, 310, 231 | 250 to 273 | 0.96 by the means |
| halos and a sum, median ms | 139 | 139 | 82 | **0.59** (aim 0.7) |
| a sum alone | | 59 | 34 | 0.57 |
| 253 recoveries with computing ranks, in four runs | | medians 92 to 102; 106 over 100 ms; longest 245 | two idle waves: 53 to 60; 2 to 5% over | **0.55** |

**Nothing of the new code shows in this step,** nor could it: datagrams need a core for each rank, loans need large halos, and the network still bounds the intake. Runs of one build differ by more than the builds do.
The bare step plays a machine's 8 ranks in one process, where we have 9 processes on that one core.

**Recoveries were worse than on the three earlier sets of machines,** where the medians were 61 to 92 ms. The older build did not run in turn with them, so I cannot tell the code from the machines, but the bare waves were slower too.
They fenced 7.7 machines on average. Those over 100 ms spent 10 ms on the alert, 60 on the drain and 48 on the resume. I had planned 300, and the steps were too slow for that.

| Fault, one try each | What happened |
|---|---|
| machine 77 of 498 is cut off for good, under `--join` with spares | the error came after 20 s, and 3,984 ranks took their next step **26 to 27 s** after the last (aim 25) |
| the path between machines 0 and 3 is dead for 20 s | the cut fell on the job's start, which came about 8 s late. Two detours, no restart, and the steps were no slower |
| rank 234 works 10% longer | **not named.** The report named machine 134, all of whose 8 ranks waited least. That job made 54 steps where the even one made 69, so something did slow it by more than my 10% |
| an even job | nobody was named |

### On 64 machines with a core for each rank

512 ranks, at `3db4d3dd`, beside MPICH 4.0.2 over UCX's TCP. *Tuned* means `UCX_TCP_TX_SEG_SIZE=64k`, `UCX_TCP_RX_SEG_SIZE=256k` and `UCX_RNDV_THRESH=inf`. Round trips took 3 ms or more.
These are **single runs** of 4 to 7 s, in median milliseconds a step. MPICH printed its figures and then never exited, in every run. Each cost 45 s, so the second round and the recoveries with large halos never ran. I should have rehearsed it on two machines.

| Case | `1acfa99d` | Now | MPICH | MPICH, tuned | Bare sockets | Against the best peer | The slowest 1%: now, and that peer |
|---|---|---|---|---|---|---|---|
| the main job | 77 | 68 | 487 | 62 | | **0.92** | 127, 143 |
| halos and a sum | 44 | 44 | 43 | 31 | 26 | **0.71** | 82, 135 |
| a sum alone | 22 | 22 | 20 | | 9 | 0.89 | 43, 107 |
| halos of 1 MiB and a sum | 567 | 552 | 567 | | | 1.03 | 726, 945 |

**On a real network with long round trips we do not lead a tuned peer.** Our slowest steps are shorter, and our defaults are seven times as fast as its defaults, but its typical step is quicker.
The sum takes 2.4 times its floor. Datagrams are off here, since they are for near machines or few. I suspect the agents, which have no core of their own, but did not trace it. That was the next thing to try, and [it was a wrong guess](distant-machines.md).

## After sleeping at once, and shortcuts on distant networks

**The question.** [Two rules for distant machines](distant-machines.md) gained in trials. Is the finished code ahead of a tuned peer in the users' layout, and what is left?

512 ranks ran on 64 other machines of 8 cores, at `17185dfb`, in three rounds of 4 s for each case and library. *Before* is the code just before those rules, with the trials' switches built in and off.
Figures are median milliseconds a step, no run is left out, and ratios are between the middle runs.

| Case | Before | Now | MPICH, tuned | Bare sockets | Against MPICH | Against bare sockets | The slowest 1%: now; MPICH |
|---|---|---|---|---|---|---|---|
| the main job | 61, 61, 51 | 54, 47, 38 | 56, 81, 60 | | **1.29** (aim 2) | | 140, 181, 341; 315, 334, 586 |
| halos and a sum | 44, 35, 36 | 21, 34, 32 | 36, 33, 32 | 21, 18, 16 | **1.01** | 0.54 (aim 0.7) | 52, 77, 82; 211, 186, 110 |
| a sum alone | 23, 18, 15 | 14, 10, 13 | 20, 15, 21 | 15, 10, 7 | **1.49** | 0.72 | 50, 37, 32; 113, 109, 115 |

By the number of steps that all three runs made, the ratios to MPICH are 1.9, 1.35 and 1.8, since its slow steps are slower. We were behind it in two of the three rounds' medians for halos and a sum, by 5% and 2%.

The same jobs then took [turns of about a second](distant-machines.md#method), which evens out the hosts' drift. The hosts were busier by then. MPICH did much worse there than in plain runs, so only the table above should be quoted for it.

| Median; mean | Before | Now | MPICH, tuned | Bare sockets |
|---|---|---|---|---|
| the main job | 84; 93 | 54; 63 | 103; 126 | |
| halos and a sum | 40; 54 | 32; 52 | 77; 81 | 20; 29 |
| a sum alone | 23; 27 | 16; 20 | 45; 52 | 10; 13 |

One more run of each step gave the phases: 41 ms for the main job, and 24 without results.

| Phase | The main job: half had ended, ms | 90% | The last | Without results: half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|---|---|
| compute | 0.4 | 2.5 | 8.7 | 0.4 | 2.9 | 8.8 | they left the last sum late |
| halo | 4.3 | 8.9 | 18.7 | 4.5 | 9.5 | 16.8 | they waited for those neighbours |
| results | 4.4 | 11.9 | **36.9** | | | | the busiest collector, in 83 steps of 91 |
| sum | 40.9 | 43.4 | 50.1 | 24.3 | 26.5 | 32.6 | slower machines: one was last in 51 steps of 91, and three in 92 of 150 |

| Share of processor time in the main job | Computing | Sending and receiving: ranks | the agent | the kernel and tunnels | Taken by the hypervisor | Idle, waiting |
|---|---|---|---|---|---|---|
| mean of all machines | 0.8% | 1.2% | 4.1% | 2.7% | 2.3% | **89%** |
| machine 0 | 0.8% | 8.9% | 9.4% | 17.3% | 14.8% | 49% |

### What stands in the way now

**The main job waits for the collector's network.** About 11 MB reach it in the 33 ms between the typical halo and its last result, or 330 MB/s. Bare sockets brought 200 to 280 MB/s to such machines in the runs above; they were not timed on these.
So twice MPICH's median would probably need a faster network than this one.

**A step without results waits for the slowest of 512 virtual processors, twice.** The typical machine has its halos after 4.5 ms, and the last after 16.8, and the sum then takes 7.5.
The bare step plays a machine's ranks in one process, so it needs one processor where any MPI needs eight and we also wake an agent. With seven busy loops beside it, its sum took as long as MPICH's.
A star in place of the tree brought a sum alone to the bare tree's time, but a step only 5% nearer.

**500 machines were not run again.** The shortcuts gained a sixth on 256. Ranks that share a core never spun, so their halos and sum should still be at 0.59 of bare sockets.

## At `960cbcf4`, on 500 machines

4,000 ranks ran on 500 virtual machines of one core; the first and the last had eight. More than 500 could not be had. Their network is tunnels, with round trips of 2 ms or more.

**A step took 389 ms, and the slowest of 25 took 655. The limit is about 340:** 85 MB at 271 MB/s, which is the best rate seen into that machine, and 27 ms for one bare wave.
That rate is our own, so the true limit is unknown. Bare sockets reached 141 to 150 MB/s into the other large machine, and 196 to 283 in the runs above.

| Phase | Half had ended, ms | 90% | The last | Long tail | A machine's stay: typical, slowest 1% | Share of the time, up to the step's 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| compute | 1 | 11 | 76 | 65 | 0.6, 5 | 0% | they left the last sum late |
| halo | 13 | 37 | 110 | 73 | 10, 82 | 4% | they waited for those neighbours |
| results | 13 | 38 | 373 | **335** | 0.1, 3 | 0% | more work: the busiest collector, in 20 steps of 25 |
| sum | 389 | 399 | 464 | 65 | 377, 647 | **95%** | no machine was last more than four times |

| Processor time | Computing | Sending and receiving: ranks | the agent | the kernel and tunnels | On disk | Stolen | Idle, waiting |
|---|---|---|---|---|---|---|---|
| mean of all machines | 0.8% | 0.9% | 2.0% | 6.7% | 0.1% | 3.5% | **86%** |
| the collector's | 0.1% | 8.4% | 10.7% | 20.4% | 0 | 13.3% | 47% |

In turn with `1a9e84fc`, the median steps were 368, 362 and 384 ms against its 349, 386 and 360. **So the plain step is near the best rate seen on this network, and is no quicker than before.** The headroom is in the steps that overflow.
On those machines [recoveries had become slower](early-acknowledgements.md), and a receive for each of 4,000 senders past a full pool made a step of 15 to 18 s, against 1.6 in a friendly order.

## After early acknowledgements and the new search

**The questions,** for the finished code on 500 machines. How long do 300 recoveries take, in turn with `1a9e84fc` and bare sockets? Has the plain step lost anything? What does an unfriendly order of receives cost where a round trip takes milliseconds?

The same shape ran on another 500 machines, at `813c03ff`. They were the calmest so far: two idle waves took 23 to 30 ms.

**A step took 304 ms, and the slowest of 25 took 410.** Bare sockets' intake was not timed here. By the 271 MB/s above and one wave the limit would be 325 ms, so this network was a little faster, and its limit is unknown.

| Phase | Half had ended, ms | 90% | The last | Long tail | A machine's stay: typical, slowest 1% | Share of the time, up to the step's 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| compute | 1 | 7 | 50 | 42 | 0.6, 4 | 0% | they left the last sum late |
| halo | 10 | 24 | 74 | 49 | 9, 52 | 4% | they waited for those neighbours |
| results | 10 | 25 | 290 | **265** | 0.1, 2 | 1% | more work: the busiest collector in 16 steps, and the second, on one core, in 9 |
| sum | 304 | 310 | 355 | 45 | 291, 401 | **96%** | slower machines: one was last in 6 steps |

| Processor time | Computing | Sending and receiving: ranks | the agent | the kernel and tunnels | On disk | Stolen | Idle, waiting |
|---|---|---|---|---|---|---|---|
| mean of all machines | 1.0% | 1.2% | 2.3% | 7.3% | 0 | 1.9% | **86%** |
| the collector's | 0.1% | 11.6% | 12.2% | 23.2% | 0 | 1.3% | 52% |

In turn with `960cbcf4`, the median steps were 344, 302 and 326 ms against its 310, 302 and 324, with equal digests. So two turns show no loss, and the first a tenth, which is within what runs of one build differ by.
[The recoveries](early-acknowledgements.md#the-finished-code) took 59 ms. Of 26 cases of receives past a full pool, 24 took 0.24 to 0.69 s, and two still took 6 to 9 s.

### On one host

`960cbcf4` and `01d5fcc0` took eight turns each on an idle host of 32 cores, with `main_job --seconds 2`. These are the medians of the runs' median steps in ms, and their ranges.

| | `960cbcf4` | `01d5fcc0` |
|---|---|---|
| the defaults, 32 ranks as 4 nodes | 0.79 (0.73 to 4.55) | 0.80 (0.73 to 1.57) |
| **a flood there:** `--collectors 1 --busy-factor 1 --burst 332 --late-every 0` | **22.0** (18.8 to 24.2) | **25.2** (22.6 to 27.1) |
| no late collector, 512 ranks as 64 nodes | 20.3 (19.1 to 24.2) | 20.7 (19.0 to 22.1) |
| halos and a sum there | 14.0 (12.9 to 17.5) | 14.8 (13.4 to 15.7) |
| the same with one rank on each of 16 nodes | 0.22 (0.17 to 0.24) | 0.23 (0.19 to 0.24) |
| an overflow in each step, 512 ranks | 226 (216 to 236) | 229 (216 to 236) |

**The flood is 14% slower than at the release.** The work on speed did not cause that: in six more turns of three runs, `ad55108e` took 25.3 ms and `01d5fcc0` 24.6.
So it came with the fixes before, of which those against starving senders and for the send limit touch that path. It was not bisected.

An earlier sitting was on a host whose hypervisor withheld a tenth to two fifths of the time. There the defaults fell into [the slow state](stolen-time.md) in 6 of the new build's 7 runs, and in 2 of the release's.
The new build's runs had lost more time to the hypervisor, so this does not prove a difference, and it was not traced. In the sitting above, 2 of 16 runs of each build were slow.
