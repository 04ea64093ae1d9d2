# A busy hypervisor put whole jobs to sleep

**Problem.** [Outside programs](moving-programs.md) that were level with MPICH in one minute were two to five times slower in the next. With 8 ranks on 8 cores of one node,
LULESH took 2.4 s against MPICH's 1.3 to 1.7. The Parallel Research Kernels' Random took 2.1 s and over 4, against 0.8 and 1.3. Our ranks slept 7,000 to 26,000 times, and MPICH's 600.
`/proc/stat` showed stolen time in just those minutes. Without it the same small Random took 0.06 s, and not 0.81.

A sleeping rank's virtual processor halts, and a busy host then takes 1 to 2 ms to run it again. So once one rank sleeps in every wait, all waits are long enough to justify that.
[The last spin rule](spinning-and-sessions.md#the-latch) allowed this only on a crowded core, but four things passed for crowding:

| What | Why it misled | Now |
|---|---|---|
| A gap in a spin, with 1 ms in the run queue | That time was summed over up to 500 ms, which a few wake-ups fill | The thread must have been preempted in the gap, by `ru_nivcsw`, which a spin reads once a millisecond |
| A slow `sched_yield` | Nothing asked who had had the core | The same |
| Four gaps, for the loose binding | The same. The rank then moved onto another rank's core, and the crowding was real | The same |
| One slice that was really lost, to any passing process | It counted for 2 s | It counts for 32 ms, and four times as long with each loss that follows within 250 ms of that, up to 2 s |

**The first three alone did not cure it:** Random still slept 13,000 times in one run. Counting why each spin ended showed that a single lost slice was followed by 100 to 1,300 sleeps.

## Trials

Real steal comes and goes, so we also stalled each rank for 4 ms at random, a tenth of the time, in a signal handler. The host's slow wake-ups were real. These are median seconds
of four runs in turn, all with the first three changes:

| Rule | Random | LULESH |
|---|---|---|
| one loss counts for 2 s | 0.53 | 0.64 |
| no loss counts | 0.25 | 0.54 |
| nor does a slow yield | 0.30 | 0.48 |
| that, and the spin lasts 20 ms | 0.18 | 0.46 |

Ignoring losses is no option, since it halves the speed beside busy loops. A spin of 16 ms is in `413407a3`, and was taken back. Its gain here comes from stalls that just outlast 4 ms, and the tests of
falling asleep would have needed pauses four times as long.

## Result

Every run is given, in seconds. Old and new alternated on a shared host, with 8 ranks on one node.

| | Before | After | Sleeps before | After |
|---|---|---|---|---|
| Random | 0.13, 0.20, 0.23, 1.05 | 0.12, 0.14, 0.14, 0.15 | 73 to 3,501 | 76 to 110 |
| Random, with stalls | 0.21, 0.80, 0.83, 2.75 | 0.23, 0.24, 0.24, 0.29 | 179 to 16,804 | 193 to 246 |
| LULESH | 0.35, 0.36, 0.37, 0.50 | 0.38, 0.45, 0.48, 0.67 | 184 to 472 | 209 to 684 |
| LULESH, with stalls | 0.78, 1.19, 1.40, 1.58 | 0.82, 0.95, 1.34, 1.70 | 1,057 to 4,929 | 560 to 2,320 |

So LULESH shows no gain beyond the noise, and was slower in that sitting without stalls. In an earlier one, with the spin of 16 ms, both medians were 0.33.
Beside a busy loop on each core, the default job as 16 ranks on 2 nodes took 1,569 µs a step (1,408 to 1,681) against 1,615 (1,410 to 1,701) in seven runs, and 1,843 against 1,740 in three others.
Those too had the longer spin. With the final rule, and loops that weigh as little as 32 of one session do, three sittings of 5 or 6 runs gave medians of 1,490 against 1,359, 1,278 against 1,300, and 1,238 against 1,252. 32 ranks were not timed.

**What is left.** Between nodes with a rank on every core, the Kernels' stencil as 8 ranks on 4 nodes ran at 1.08, 0.48 and 0.33 times MPICH's speed as the stolen time rose. It slept 471, 882 and 1,416 times.
We suspect the sleeps by which a rank lends the agent its core, and have not confirmed it.

## The agent's tick

**It is still open, and can be far worse than that.** On an AMD EPYC whose virtual cores waited 2.5 s in each second for the host, we ran steps of halos and a sum as 16 nodes on 16 cores.
In 15 of 75 short runs our median step took 4 to 70 times as long as usual, up to 25 ms. MPICH's did in none of 21 runs between them. Most of ours had [a trial's switch](what-holds-halos-back.md#what-did-not-help), but 6 of the 21 without one were slow too.

We found one way for stolen time to pass for crowding. An agent ticks every 5 ms on its rank's core. If its timer expires in a stall, it runs first afterwards, so the rank has been preempted in that gap.
A unit test shows that the rank then shortens its spin. The commit "Trial: take a gap for crowding only if the thread has waited in the run queue" reads `schedstat` after each such gap, and the next one removes it.

The next host was quiet, so we could only stall ranks in a signal handler, for 4 ms in every 100. These are mean µs a step with faces of 16 KiB, as the median and range of runs in turn:

| | as it is | the trial | and a spin of 30 ms | MPICH |
|---|---|---|---|---|
| no stalls, 7 runs | 256 (240 to 325) | 259 (243 to 276) | 261 (254 to 272) | 201 (187 to 214) |
| with stalls, 4 runs | 548 (529 to 608) | 549 (523 to 581) | 465 (448 to 585) | 379 (346 to 409) |
| as 4 nodes, beside a busy loop on each core, 4 runs | 614 (442 to 760) | 708 (662 to 802) | | |

**The trial gained nothing there, and may lose beside busy loops.** But these stalls lack a busy host's slow wake-ups, and never brought about the slow state. So they neither confirm the cause nor rule it out.
The longer spin has its old objections, and on [distant machines](distant-machines.md) spinning made things worse. The next attempt needs a host that steals, and should first count why each spin ends.

## With slow wake-ups too

**A played hypervisor now brings the slow state about, and the trial above mostly ends it. That trial is still not in the code.** Nothing was stolen in the two sittings that had the counters, so no real host has confirmed this.

A preloaded library stalls each rank for 4 ms at random, and now also delays its wake-ups. Counters tell why each spin ends. Both are in the commit "Trial: time halos, and play a busy hypervisor with its slow wake-ups".
These are mean µs a step with faces of 16 KiB on 16 cores of an idle AMD EPYC, in runs in turn. In brackets are the sleeps of all ranks in the median run that came from taking the core for crowded.

| | As it is | The run queue decides | Sleep only in waits of ten mean wake-ups | of ten median ones | Never sleep | MPICH |
|---|---|---|---|---|---|---|
| 16 nodes, a stall in each 100 ms, and 1 ms for each wake-up | 797, 706, 584 (371) | 553, 577, 560 (27) | 568, 523, 596 (0) | 532, 581, 565 (0) | 489, 504, 406 | 340, 356, 346 |
| a stall in each 60 ms, and 2 ms for one wake-up in four | **2,881, 1,629, 1,482** (2,319) | 937, 903, 1,014 (226) | 914, 1,066, 889 (0) | 1,200, 2,342, 923 (1,101) | 650, 654, 687 | 544, 525, 503 |
| no stalls, but a busy loop on each core; 4 nodes | 4,856 to 5,505 | 4,704 to 5,944 | **7,142 to 7,728** | 4,873 to 5,100 | | |
| likewise 16 nodes, with 400 µs of work | 7,898 to 8,899 | 7,291 to 9,992 | 7,635 to 8,883 | 8,479 to 9,002 | | |

- **The cause, as played:** the core is taken for crowded, one stall lifts the typical wait over 0.5 ms, and the spin falls to 20 µs. From then on the wake-ups keep the waits that long. The worst run's median step was 2,272 µs, against the usual 250.
- **Lending the core to the agent is not it.** Those sleeps were as many in every variant that lends. On a quiet Xeon, an inner rank had all but two of its sleeps in the first 100 of 4,200 steps.
- **Timing the wake-ups was our guess, and is a trade.** The mean cures the state, but beside busy loops a step takes two fifths longer, probably since wake-ups are slow there too. The median loses nothing, and misses a host that is only sometimes slow.
- **Asking the run queue gains up to two thirds, and loses nothing beside the loops.** So the loss that we had feared above did not repeat.

**What stands in the way.** That rule opens a file of `/proc` on the program's thread, after any gap. Some tests list a rank's descriptors, and would then fail by chance; there was no time to mend them all and run the whole suite.
The watchdog has a table of descriptors of its own, and could read the file instead. The rule and its unit test are in the commit "Take a gap for crowding only if the thread has waited in the run queue", which is not on the main line.
