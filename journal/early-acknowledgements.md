# Acknowledging links before the stop

**Problem.** In turn on the same 500 machines, `1a9e84fc` had 11 of 154 recoveries over 100 ms, and `960cbcf4` had 101 of 253. The medians went from 72 ms to 94.
An independent study named three suspects: a collector with [shortcuts](shortcuts.md) must acknowledge 499 links, the sum's square tree dirties more links, and nudges double the writes.

**The questions,** which need real round trips, and a collector with 499 links. What do early acknowledgements, vouchers, a cap on shortcuts and no nudges during a stop each gain by themselves?
Why does the alert take twice as long? One host cannot say: shortcuts cost nothing on loopback, and the model's gains have shrunk on real machines before.

**Two small changes were kept:** acknowledgements ride on frames that leave anyway, and a recovery's own links are written first. Vouchers gained nothing, in two forms.

## Method

4,000 ranks ran on 500 virtual machines of one core; the first and the last had eight. Their network is tunnels that use their own cores, with round trips of 2 ms or more, and speeds vary from minute to minute. Every byte was checked.

    main_job --collectors 1 --collect-at-end --prefill 56M --burst 1 --late-every 1 --late-ms 300 --busy-ms 200 --rest-ms 25

Runs in turn differ by more than most changes gain. So a trial build **changed its switches from one recovery to the next,** by the epoch's number, and all variants of one table shared one job.
The first eight recoveries of a job are left out, since it is still making shortcuts. Times are in ms. The median of 30 recoveries is good to about 4 ms, and that of 120 to about 2.
The commits "Try switches that change from one recovery to the next" and "Try vouchers from a collector alone, and an alert that is written first" have the switches.

## Each by itself

| One job, 30 recoveries each | Median | Over 100 | Alert + drain + resume | Machines + links fenced | The collector's acknowledgements |
|---|---|---|---|---|---|
| as it was | 98 | 12 | 16 + 49 + 27 | 4.2 + 3.7 | 600 |
| **early acknowledgements** | **82** | 7 | 15 + 34 + 26 | 4.4 + 1.8 | 302 |
| no nudges during a stop | 84 | 8 | 13 + 45 + 29 | 4.6 + 2.8 | 540 |
| [vouchers](vouchers.md), with their shorter timers | 103 | 15 | 15 + 54 + 31 | 2.9 + 2.0 | 545 |
| early, and no nudges during a stop | 81 | 7 | 16 + 33 + 27 | 5.1 + 2.3 | 282 |
| that, and vouchers | 80 | 6 | 15 + 36 + 30 | 4.0 + 2.7 | 314 |
| that, with reports after 3 ms and a fence after 18 in place of vouchers | 76 | 2 | 13 + 33 + 27 | 4.7 + 3.9 | 287 |
| that, with 16 events a turn and an alert straight to the roots in their place | 79 | 6 | 11 + 35 + 27 | 4.6 + 2.9 | 303 |
| early, and no nudge, chase or yield at all | 75 | 5 | 16 + 35 + 24 | 4.8 + 2.6 | 333 |
| `1a9e84fc`, 51 recoveries just before and after | 72 | 3 | 12 + 32 + 25 | 4.9 + 2.3 | |

The third row is mostly luck: the collector sent no nudge in that job's median recovery, and 120 recoveries later showed 1.5 ms.
The model had left the collector 64 acknowledgements, and the real one kept 300. We infer that those links bring the burst's short results, which need no loan, and so are in flight at the stop.

| A cap on shortcuts; separate jobs, all with early acknowledgements and no chase | Median | Over 100 | The collector's acknowledgements | A step |
|---|---|---|---|---|
| none offered | 70 | 10 of 67 | 37 | 622 |
| 128 | 76 | 9 of 61 | 116 | 600 |
| all, with trees of radix 23 | 79 | 8 of 57 | 285 | not kept |
| none, with radix 23 and the alert first | 68 | 3 of 89 | 41 | 628 |

The steps with all shortcuts took 562 to 594 ms, of which 300 are the collector's lateness. **So a cap costs every overflowing step more than it saves its recovery,** and there is none.

## Why the alert was slow

The collector's agent noted its own times, from the rejection:

| Medians | It noticed | It had written the alert | A parent had answered |
|---|---|---|---|
| as it was | 1.9 | up to 9.9 | 24.5 |
| early acknowledgements | 2.1 | up to 4.7 | 20.1 |
| **and the alert first** | 1.3 | **1.5** | 18.4 |
| that, and the collector writes no acknowledgement at all | 0.5 | 0.6 | 16.5 |
| no shortcuts | 0.2 | 0.3 | 4.1 |

There were two causes. The alert was meant to leave ahead of the drain's acknowledgements, but it was written in turn with every link that the same turn had read, some 60 writes of 0.1 ms. That is mended.
And a parent's answer waits about 13 ms behind the packets of 499 links on their way into that machine. The report's clock is set by such round trips, so it also [overstates](../docs/protocol.md#timing-a-recovery) the alert. That comes with shortcuts.

## A wrong guess: that the 300 acknowledgements still mattered

At 0.1 ms each they fill the collector's whole drain. So I let a machine that owes over 32 vouch for its direct links in its reports, and write none.
The first version hung: a relay passes packets on after its report, so its count never matched, and its sources waited for its word. Relayed links had to keep their acknowledgements.

| One job, 33 recoveries each, all with early acknowledgements, the alert first and no chase | Median | Over 100 | Drain | The collector's writes |
|---|---|---|---|---|
| **acknowledgements** | **69** | 1 | 32 | 330 |
| the collector vouches | 74 | 3 | 35 | 25 |
| and reports after 3 ms, a fence after 18 | 76 | 3 | 33 | 33 |
| and 16 events a turn, and an alert straight to the roots | 72 | 5 | 35 | 30 |
| those timers, and no nudge or yield | 75 | 4 | 32 | 26 |

**It gained nothing, or lost.** The drain waits until at most ten machines are stalled, and the acknowledgements are out by then. With vouchers no subtree is ever final, so every level waits for its timer.
Without shortcuts, general vouchers gave 70 and 69 against 68. In the model they had gained 13 ms.

## What is left is noise

One job of 238 recoveries had early acknowledgements and the alert first, and switched four more things in a balanced pattern. Its median was 66 ms, with 8 over 100.

| | Without: median, over 100 | With | Why it is not kept |
|---|---|---|---|
| an alert straight to the roots | 67.3, 5 | 65.5, 3 | a root would need a link to every machine that ever overflows |
| no nudges during a stop | 66.7, 5 | 65.2, 3 | within the noise, and a lost record would wait for TCP's timer |
| no chase of lost packets | 67.5, 4 | 64.6, 4 | likewise |
| agents never yield | 66.3, 2 | 66.7, 6 | no gain |

Shorter timers fenced about one more link, which the fence's rule forbids, for a gain that did not repeat.

## The design

A link tells the machine when a frame is about to leave with records, or for its own delayed acknowledgement. If the drain owes that neighbour a count, the count joins the frame.
So a link is clean once anything has gone back on it, and at the latest after 200 ms. The price is 32 bytes in such a frame, and one more empty frame after a link has fallen quiet. It replaces the special acknowledgement of a link that a flow leaves.

| Option | Why not |
|---|---|
| a call at each place that sends credit, requests, data or relayed records, as in the study's patch | four places, and none covers a link that falls quiet |
| counting the link's own acknowledgement, with a flag | an empty frame can be lost with its connection, and the receiver would think that it owed nothing |

Two rules keep the drain's claim true. A machine that has reported gives no early acknowledgement, since that does not say what it has relayed late.
And one counts only once its receiver has resumed as often as its sender. A relay that has resumed no longer tells of late packets, while the other root may still be judging that recovery.
The study's patch lacked the second rule, and had passed 30,000 seeds. `drain.pml` now lets a second root decide late, and finds an assertion that fails without either rule. The simulator finds the lack of the first, though only after thousands of seeds.

The first version checked a postponed count only at the resume, where a false one aborted the agent. The fuzzer found that, and it is now checked as it arrives.

The tests are `early_acknowledgement_test.cpp`. `time_incast --distant` lets the model offer shortcuts.

## The finished code

`813c03ff` and `1a9e84fc` took three turns each on another 500 machines, which stalled much less. No recovery is left out.

| | Each run's median | All | Over 100 | Longest | Alert + drain + resume | Machines + links fenced | A step |
|---|---|---|---|---|---|---|---|
| **now** | 62, 59, 58 | **59** | **4 of 300** | 196 | 8.8 + 25.6 + 22.6 | 4.4 + 2.2 | 553, 559, 516 |
| `1a9e84fc` | 54, 56, 54 | 54 | 3 of 176 | 136 | 6.0 + 26.0 + 21.6 | 5.3 + 1.9 | 598, 611, 586 |
| two idle waves on bare sockets | 23 to 30 | | 0 of 480 | 73 | | | |

**The target of under 4% over 100 ms is met. That of a median a tenth below 0.2.0's is missed: it is 9% above.** On the first machines it had been 66 against 72, though not in turn. `960cbcf4` did not run in this table; it had been 30% above.
The 351 steps had 300 recoveries, and 0.2.0's 161 had 176; we did not trace why.

As 1,000 nodes of one idle host of 32 cores, with the jobs of `make test-100-ms`, in three turns:

| | With the tally: each run's median | Over 100 | Without it | Over 100 |
|---|---|---|---|---|
| incast | 19, 14, 15 | 0 of 510; at most 36 | 40, 37, 35 | 0 of 510; at most 99 |
| storm | 46, 39, 38 | 0 of 309; at most 75 | 66, 54, 58 | **4 of 367;** at most 112 |

Three of those four came in the first turn, in which the hypervisor took 1% of the time. Such a host has the tally by default, and only a patched build goes without.

## What stands in the way

- **The fence's 25 ms.** On the calm machines the drain took just that, in both builds, and still 4 or 5 machines were silent. A shorter wait would fence more, which is not allowed.
- **The alert,** whose 3 ms over 0.2.0 come with shortcuts, as above. They take about 50 ms off the same step.
- **The slowest machine's stall after the decision.** Of 24 recoveries over 100 ms on the first machines, 20 spent over 39 ms on the resume. In 18 the last machine had heard nothing on any link for that long, and no protocol reaches it.
- **Nine processes on a core.** The idle waves are no fair floor: beside eight busy loops on each core, they took 77 and 83 ms on the first machines, and 43% were over 100. That is more than our recovery.
  There, with one rank on each core as users have it, a recovery took 52 ms in place of 66, and with ranks at nice 19 it took 56. Ranks keep their priority, since that would only help machines with too few cores.

The two sets of machines cost 332 core-hours.
