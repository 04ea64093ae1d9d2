# The speed of the second release

The aim was twice the best peer's speed on the flood, and a lead in every other case. This entry measures the final code, ad849092 ("new"), against the first
release (bd9037a, "old"), four peers and `bench/floor`. It was measured by a model that wrote none of the code.

**The flood runs at 2.36 times the best peer's speed, which is level with the floor, and at 1.98 to 2.93 in single turns. Five of the eleven cases meet their targets,** the mixed flood by only 0.2%.
Two cases are slower than the best peer, and one of those is slower than old. Only three cases met their targets in [all four sittings](#the-four-sittings).

## Method

A virtual machine with 32 cores of an AMD EPYC (Zen 3: family 25, model 1) and 128 GiB ran nothing else, and played all nodes on loopback. In a *turn* each library runs each case once, on the same new seed, as in

```
bench/driver/compare.py --baseline OLD/build --libraries sluice,floor,mpich,mpich5,openmpi,openmpi5 --quick --brief CASE
```

A throw-away script called the driver's `measure()` in that way, so that it could choose the peers' settings for the floods. There were five turns, and no run is left out.
Sluice had its default settings. The program checks every answer, and all digests agreed.

**This sitting was shortened,** because it had 26 minutes. The contenders that had never come near ran only in the first turn: MPICH 5 and both Open MPIs in the floods,
where they took at least a third longer than MPICH 4's best, and those that time out in the busy case. That was decided before the run.
Time then ran out before the small exchanges, the first version (fbaa7b9) and two shapes that nobody had tuned on. For the first two, this entry gives the third sitting's figures.

The turns took 308, 203, 204, 209 and 197 s. The host kept the cores waiting for 14, 20, 21, 30 and 8 s in all, which is under 0.5% of their time. Most turns of the third sitting had 1 to 2 s.

**The rule was fixed before the run:** the best peer's median step over Sluice's median step. Each setting of a peer counts as a peer of its own. A turn's ratio is against the fastest peer of that turn.

- The peers are MPICH 4.0.2 and 5.0.2, and Open MPI 4.1.4 and 5.0.11. Outside the floods each has the one setting that earlier searches favoured, so a peer may have a better one there.
- MPICH 5 hangs in wildcard receives across nodes, so its collectors receive by rank. MPICH spins, and so was not run with 512 ranks.
- Neither Open MPI nor the floor finished the busy case within 12 s. The floor cannot run more ranks than cores.

## The targets

Above 1, Sluice is faster, except in the last column.

| Case | against old | best peer | against it | in each turn | target | verdict | its step over the floor's |
|---|---|---|---|---|---|---|---|
| `main-32-flood` | 2.54 | MPICH 4 | **2.36** | 2.11, 2.32, 2.93, 2.36, 1.98 | 2.00 | met | 1.00 |
| `main-32-flood-mixed` | 2.01 | MPICH 4 | **1.70** | 1.68, 1.90, 1.68, 1.86, 1.46 | 1.70 | met | 1.09 |
| `main-32-defaults` | 1.10 | MPICH 4 | **1.08** | 1.13, 1.11, 1.03, 0.98, 1.12 | 1.10 | missed | 1.11 |
| `main-32-burst` | 1.59 | MPICH 4 | **1.16** | 1.16, 1.05, 1.29, 1.17, 1.20 | 1.35 | missed | 1.56 |
| `main-32-small-halos` | 1.31 | MPICH 4 | **1.29** | 1.16, 1.27, 1.31, 1.27, 1.39 | 1.35 | missed | 1.16 |
| `main-32-48k-halos` | 2.44 | MPICH 4 | **1.36** | 1.24, 1.38, 1.28, 1.25, 1.54 | 1.10 | met | 1.38 |
| `main-32-128k-halos` | 1.85 | MPICH 4 | **1.26** | 1.27, 1.12, 1.26, 1.28, 1.19 | 1.10 | met | 1.17 |
| `main-32-large-halos` | 1.09 | MPICH 5 | **0.93** | 0.80, 0.80, 0.99, 1.01, 0.78 | 1.10 | missed | 1.08 |
| `main-32-busy-defaults` | 2.86 | MPICH 5 | **1.95** | 2.00, 1.95, 1.91, 1.88, 1.92 | 1.00 | met |  |
| `main-16-tcp` | 0.95 | MPICH 4 | **0.84** | 0.91, 0.83, 0.79, 0.87, 0.91 | 1.00 | missed | 1.08 |
| `main-512` | 1.08 | Open MPI 4 | **1.33** | 1.19, 1.26, 1.02, 1.59, 1.39 | 1.50 | missed |  |

- **The mixed flood is at its target, with no slack.** Three of its turns miss, and their median is 1.68.
- **The rule flatters halos of 1 MiB.** The fastest peer changes between turns, and the median turn has 0.80.
- The floor itself reaches only 1.01 of the best peer's speed with those halos, and 0.90 with 16 nodes. Both cases are within a tenth of it.
- Halos of 48 KiB are further from the floor than before, because [the floor has become faster](halos-against-the-floor.md#what-is-left).

| Missed target | What accounts for it | What that leaves open |
|---|---|---|
| the defaults | **No section does.** | The miss is 2%, and the step is 11% over the floor's. |
| the bursts | [the collector's phases](flood-in-turns.md#where-a-step-goes): half is its own sends | That explains a gap to the floor of 1.1 ms. Here the gap is 1.6, and **nothing explains the rest.** |
| the light job (`small-halos`) | [the collector's calls](first-laps.md#where-the-steps-go): its own sends, short receives and the sum | That account is from a Zen 5, before sends to oneself changed. |
| halos of 1 MiB | [tags, wake-ups and the memory's speed](halos-against-the-floor.md#1-mib) | It covers 0.93, and not the three turns near 0.80. |
| 16 nodes | [the collector's calls](first-laps.md#where-the-steps-go): the halo and the receives | That explains a step 8% over MPICH's on a Zen 5. Here it is 19% over, and **no section divides it on a Zen 3.** |
| 512 ranks | [tags and the way through agents](crowded-hosts.md#lanes-and-an-account-of-the-gap) | Of its 3.9 ms, 2.4 are a remainder. |

The bursts and 16 nodes scored lower than in the third sitting, so we set its code (b3f35a8d) directly against ad849092, in three alternating runs on another idle machine.
The bursts took 4,977, 4,588 and 4,836 µs before, and 4,630, 4,685 and 4,567 now. Sixteen nodes took 1,070, 982 and 970, and now 1,003, 1,052 and 1,012. The ranges overlap, so this shows no loss, but could hide one of 3%.

These targets were not measured again here:

| Target | Figure | Verdict |
|---|---|---|
| 1.25 on real machines of 8 cores | [1.19 on 48](slow-network-intake.md#with-the-releases-code), and 0.80 to 1.52 in single turns; 1.07 to 1.47 in four sittings of earlier code | missed, and that section does not divide the step |
| the same with 0.1% loss | [5.2](slow-network-intake.md#with-the-releases-code) | met |
| going round 4,096 senders takes at most twice as long as sender by sender | [1.5 times](fetching-ahead.md), with earlier code | met then |

That a computing rank serves its peers, and that lanes survive faults, is for the tests and [the check of the promises](promises-checked.md) to show.

## The costs

The last column has the three earlier sittings in order, each as its code against old.

| Aim | new | old | Verdict | Earlier |
|---|---|---|---|---|
| recoveries no longer than old's: the median in ms, with lanes | 0.73 | 0.86 | met | 1.46 against 0.84; 1.11, 0.96; 0.73, 0.80 |
| the longest of those | 2.06 | 1.39 | **missed** | 15.5 against 1.65; 4.29, 2.19; 1.40, 1.74 |
| the median with 512 ranks, which have no lanes | 3.07 | 2.95 | **missed** | 3.33 against 3.04; 3.67, 3.50; 3.17, 2.92 |
| the longest of those | 4.79 | 4.06 | **missed** | 4.38 against 4.36; 5.92, 5.77; 4.40, 4.16 |
| at most 5% of bytes resent, in the worst run with lanes | 4.0% | 3.4% | met | 2.7 against 3.4; 4.2, 3.2; 4.6, 3.2 |
| with 512 ranks | 0.9% | 0.9% | met | 0.7 against 0.8; 0.8, 0.7; 0.8, 0.7 |
| a waiting rank uses under 1% of a core | 0.44% | 0.23% | met | 0.43 against 0.23; 0.44, 0.26; 0.44, 0.24 |
| the slowest 1% of steps are no longer than old's | | | met in ten medians and 50 of the 55 turns; **missed** by 0.5% in the bursts | met in nine cases; eleven; eleven |

With lanes, the median recovery is shorter than old's in all three runs, and the longest in two. No section explains the one of 2.06 ms. There are fewer recoveries than old has, but the step is 1 to 2% longer.
**With 512 ranks the median is longer in all three runs,** and by 4 to 10% in all four sittings. [Another entry](crowded-hosts.md#recoveries-with-512-ranks) finds the phases, but no cause.

The case with lanes is the flood with `--steps 15 --warmup 2 --late-every 1 --late-ms 150`, and the other is the driver's `overflow`. Each cell has the step in ms, the number of recoveries, their median and longest in ms,
and `bytes_resent` over `bytes_delivered`.

| | seed | new | old |
|---|---|---|---|
| with lanes | 1391054553 | 171.7; 9; 0.73, 2.06; 3.29% | 168.5; 17; 0.86, 1.10; 3.44% |
| | 552035586 | 174.9; 13; 0.78, 1.27; 4.01% | 172.6; 17; 0.90, 1.39; 3.23% |
| | 1521541207 | 170.6; 10; 0.63, 1.12; 3.98% | 168.8; 17; 0.71, 1.36; 3.00% |
| 512 ranks | 4231146275 | 176.3; 17; 3.01, 3.61; 0.91% | 174.5; 17; 2.95, 4.06; 0.61% |
| | 378186470 | 173.7; 17; 3.07, 3.94; 0.65% | 175.9; 17; 2.84, 3.90; 0.91% |
| | 2736292166 | 176.7; 17; 3.29, 4.79; 0.65% | 176.5; 17; 3.04, 4.04; 0.73% |

In each of three runs of `idle`, a rank that waited for 2 s used 0.44% of a core, against old's 0.23 to 0.24. An agent used 0.45, 0.44 and 0.46%, against 0.27, 0.30 and 0.32.

**Small messages between nodes,** in µs. The ping-pong is `pingpong-tcp`, one way.

| | new | old | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 |
|---|---|---|---|---|---|---|
| ping-pong of 8 bytes, 2 ranks as 2 nodes | 6.6, 9.4, 8.9 | 7.6, 8.5, 8.0 | 7.7, 8.2, 8.5 | 9.6, 9.5, 9.9 | 8.5, 8.2, 6.7 | 9.1, 9.3, 7.6 |
| 8 as 4 | 8.7, 9.2, 9.6 | 8.2, 8.5, 10.4 | 8.4, 8.2, 9.7 | 8.2, 9.3, 12.7 | 8.4, 9.2, 8.6 | 9.1, 10.2, 12.4 |
| of 8 KiB, 2 as 2 | 11.9, 15.4, 18.8 | 12.5, 16.1, 12.0 | 11.0, 11.7, 12.3 | 13.0, 12.2, 13.4 | 13.4, 12.0, 8.6 | 13.0, 12.2, 8.9 |
| 8 as 4 | 16.0, 16.2, 17.1 | 14.0, 14.4, 18.5 | 11.0, 13.3, 14.0 | 9.7, 12.0, 13.9 | 12.1, 12.8, 10.6 | 12.2, 16.0, 17.3 |

At the median, a ping-pong takes 8 to 11% longer than old's at 8 bytes, and 12 to 23% at 8 KiB. At 16 and 32 KiB, [runs of earlier code](small-exchanges.md) found about 35%.

The next rows are **from the third sitting,** before [a change that gained about a tenth](first-laps.md#the-change) in the halo. They are the survey's `swap.8` and `halo.waitall.500`, which all ranks do at once.
The two newer peers' survey had not been built.

| | 2ac3aca9 | old | MPICH 4 | Open MPI 4 |
|---|---|---|---|---|
| swap of 8 bytes, 8 as 4 | 18.0, 13.0, 13.9 | 75.8, 45.8, 45.9 | 13.6, 14.9, 11.1 | 13.8, 12.9, 12.7 |
| 32 as 4 | 21.6, 21.4, 20.6 | 15.1, 13.3, 13.8 | 17.2, 18.7, 17.5 | 17.8, 21.7, 17.7 |
| halo of 500 bytes, 8 as 4 | 218.4, 43.0, 50.3 | 58.2, 57.8, 55.8 | 50.9, 57.7, 49.6 | 64.3, 56.6, 54.6 |
| 32 as 4 | 87.1, 78.3, 69.2 | 47.6, 41.7, 75.7 | 35.0, 42.1, 45.1 | 43.0, 47.4, 44.5 |

**With 32 ranks the swap and the halo took 1.6 times as long as old's,** and 1.2 and 1.9 times as long as MPICH's.
Our one halo of 218 µs is unexplained, and so is old's slow swap on 8 ranks. [Another program](small-exchanges.md#what-is-left) had that at 11.7 µs, so we claim no gain there.

**The 99th percentile of steps,** as medians in µs. In runs of 150 or 200 steps it rests on two or three of them. Where collectors sleep for 10 ms in every 50th step, it is mostly that sleep.

| Case | new | old | best peer | new over old, in each turn | verdict |
|---|---|---|---|---|---|
| `main-32-flood` | 27,030 | 51,722 | 48,590 | 0.45, 0.51, 0.54, 0.48, 0.77 | met |
| `main-32-flood-mixed` | 29,495 | 57,622 | 44,855 | 0.48, 0.42, 0.51, 0.51, 0.58 | met |
| `main-32-defaults` | 10,906 | 11,110 | 10,993 | 0.98, 0.97, 0.96, 0.99, 0.98 | met |
| `main-32-burst` | 12,381 | 12,321 | 14,120 | 1.01, 1.00, 1.01, 1.01, 0.98 | missed |
| `main-32-small-halos` | 551 | 663 | 636 | 0.63, 0.78, 0.78, 0.89, 0.86 | met |
| `main-32-48k-halos` | 664 | 1,372 | 768 | 0.38, 0.44, 0.44, 0.51, 0.42 | met |
| `main-32-128k-halos` | 893 | 1,695 | 2,114 | 0.63, 0.68, 0.57, 0.50, 0.53 | met |
| `main-32-large-halos` | 8,124 | 9,553 | 7,975 | 0.85, 0.90, 0.79, 0.85, 0.95 | met |
| `main-32-busy-defaults` | 10,868 | 13,563 | 15,906 | 0.80, 0.90, 0.59, 0.80, 0.90 | met |
| `main-16-tcp` | 2,806 | 2,910 | 2,792 | 0.95, 0.98, 0.95, 0.96, 0.95 | met |
| `main-512` | 24,428 | 25,476 | 37,744 | 0.93, 0.97, 1.20, 0.73, 0.97 | met |

## Against the first version

These figures are **from the third sitting.** [fbaa7b9](baseline.md) ran the same benchmark binary, in three turns after the others, with the same digests. Each cell is the mean step in µs, with the 99th percentile in brackets.

| Case | 2ac3aca9 | fbaa7b9 | ratio of medians |
|---|---|---|---|
| `main-32-defaults` | 941 (10,822), 962 (10,903), 941 (10,830) | 2,082 (11,593), 2,137 (11,620), 2,121 (11,571) | **2.25** |
| `main-32-small-halos` | 376 (517), 375 (527), 397 (544) | 1,161 (1,556), 1,177 (1,626), 1,181 (1,604) | **3.13** |
| `main-32-flood` | 16,423 (24,831), 14,285 (29,105), 17,854 (28,522) | 65,582 (94,871), 65,856 (97,854), 66,225 (90,802) | **4.01** |

The ratios were 2.04, 2.74 and 3.42 in the first sitting, and 2.25, 3.51 and 3.15 in the second.

## The four sittings

All had the same rule and the same kind of machine. The first two recorded its processor only as an AMD EPYC.

| Sitting | code | its runs are in this file at | the host |
|---|---|---|---|
| first | 148cf19c | dc83858b | calm, but for 21 s of waiting in the first turn |
| second | a8a9447f | 0ab99322 | 157 s of waiting in the first turn, and a slow fifth turn for every library |
| third | 2ac3aca9 | 46ef08c6 | calm, but for 34 s in the first turn |
| fourth | ad849092 | [the end](#every-run) | 8 to 30 s of waiting in every turn |

A cell with four figures has the sittings in order, and the bold ones meet the target. The 20 turns mix four commits, so they show the spread and decide no verdict.
Only the fourth sitting had a floor for halos of 128 KiB and 1 MiB, and its floor for 48 KiB is a faster one.

| Case | target | against the best peer | the 20 turns: median (range) | turns that meet it | against old | its step over the floor's |
|---|---|---|---|---|---|---|
| `main-32-flood` | 2.00 | **2.11**, **2.15**, **2.19**, **2.36** | 2.07 (1.92 to 2.93) | 15 | 2.67, 2.25, 2.22, 2.54 | 0.99, 1.00, 1.10, 1.00 |
| `main-32-flood-mixed` | 1.70 | 1.64, 1.59, 1.63, **1.70** | 1.67 (1.43 to 2.12) | 7 | 2.12, 1.94, 1.87, 2.01 | 1.10, 1.26, 1.31, 1.09 |
| `main-32-defaults` | 1.10 | 1.09, 1.08, **1.12**, 1.08 | 1.10 (0.81 to 1.16) | 10 | 1.14, 1.14, 1.09, 1.10 | 1.08, 1.10, 1.09, 1.11 |
| `main-32-burst` | 1.35 | 1.23, **1.52**, **1.37**, 1.16 | 1.26 (1.05 to 1.52) | 7 | 1.79, 1.74, 1.68, 1.59 | 1.27, 1.36, 1.35, 1.56 |
| `main-32-small-halos` | 1.35 | **1.39**, 1.26, 1.33, 1.29 | 1.27 (0.92 to 1.58) | 4 | 1.32, 1.14, 1.42, 1.31 | 1.15, 1.24, 1.08, 1.16 |
| `main-32-48k-halos` | 1.10 | **1.29**, **1.32**, 0.99, **1.36** | 1.22 (0.97 to 1.54) | 14 | 2.07, 2.21, 1.62, 2.44 | 1.08, 1.05, 1.21, 1.38 |
| `main-32-128k-halos` | 1.10 | **1.26**, **1.19**, **1.31**, **1.26** | 1.22 (0.88 to 1.37) | 18 | 1.72, 1.54, 1.77, 1.85 | 1.17 |
| `main-32-large-halos` | 1.10 | 0.94, 0.85, 0.85, 0.93 | 0.91 (0.60 to 1.02) | 0 | 1.14, 1.12, 1.08, 1.09 | 1.08 |
| `main-32-busy-defaults` | 1.00 | **2.10**, **1.86**, **1.93**, **1.95** | 1.92 (1.69 to 2.23) | 20 | 2.79, 2.83, 2.76, 2.86 |  |
| `main-16-tcp` | 1.00 | 0.90, 0.91, 0.90, 0.84 | 0.90 (0.75 to 1.17) | 1 | 0.94, 0.96, 0.96, 0.95 | 1.03, 1.01, 1.00, 1.08 |
| `main-512` | 1.50 | 1.32, 1.31, 1.22, 1.33 | 1.23 (0.90 to 1.59) | 1 | 1.03, 1.01, 1.03, 1.08 |  |

- **Met every time:** the flood, halos of 128 KiB and the busy host. The flood is at about 2.1, and one turn in four falls under 2. Its 2.36 shows no gain in the code, since [a direct comparison](flood-in-turns.md#what-was-kept) found none.
- **Missed every time:** halos of 1 MiB, 16 nodes and 512 ranks. With 16 nodes Sluice is also 4 to 6% slower than old each time.
- **The other five verdicts change with the sitting:** the mixed flood, the defaults, the bursts, the light job and halos of 48 KiB. Their targets lie within the spread, so one sitting's verdict says little.
- **Halos of 48 KiB gained most since the third sitting,** from 552 to 455 µs a step, and meet the target in every turn. [Streaming their copies](halos-against-the-floor.md#eager-messages-never-went-past-the-caches) explains about 7%.
- The floods are within a tenth of the floor again. Their drift away from it in the first three sittings [was no loss in the code](flood-in-turns.md#against-148cf19c).
- **The bursts' lead over old has shrunk in every sitting.** Their step went from 4.08 to 4.49 ms since the third, while MPICH's went from 5.61 to 5.22 and the floor's from 3.03 to 2.88.
  [Direct comparisons](flood-in-turns.md#against-148cf19c) on a Zen 3 found a loss of 2 to 3% from 148cf19c to b3f35a8d, and one on a disturbed Zen 5 found a fifth. None had the final code, so a real loss is not ruled out.

## The search of the peers' settings

The driver tried every setting once on both floods, with 20 steps, before the first sitting. Each cell has a step in ms with a core for each rank, and then without binding. The winners are bold.
The host kept the cores waiting for 89 s during the flood's 89 s of search, and for 9 s during the other, so the first ranking is unsure.

| Settings | flood: MPICH 4 | MPICH 5 | mixed: MPICH 4 | MPICH 5 |
|---|---|---|---|---|
| A. no rendezvous, large segments (the usual) | 59.7, 57.1 | 62.1, 67.4 | 33.9, 38.2 | 76.5, 74.3 |
| B. large segments | 85.7, 72.6 | 59.3, 69.4 | 74.4, 73.3 | 73.7, 73.7 |
| C. no rendezvous | 56.5, 58.9 | 88.3, 69.8 | **33.5**, 35.2 | 84.9, 82.2 |
| D. as A, with TCP within a node too | 71.3, 60.2 | **59.0**, 60.9 | 40.3, 40.7 | **54.3**, 63.7 |
| E. as B, likewise | 45.6, **41.7** | 60.7, 60.3 | 59.5, 56.2 | 55.4, 58.5 |
| F. as C, likewise | 57.9, 49.1 | 61.0, 65.8 | 40.9, 41.1 | 63.0, 63.2 |

| Settings | flood: Open MPI 4 | Open MPI 5 | mixed: Open MPI 4 | Open MPI 5 |
|---|---|---|---|---|
| both eager limits raised (the usual) | 66.9, 61.6 | 61.9, 61.5 | 61.3, 63.6 | 73.8, 84.6 |
| only that of shared memory | 64.9, 66.9 | 62.3, 61.3 | **56.3**, 58.0 | 76.9, 68.5 |
| neither | 66.0, 62.0 | 64.6, 60.4 | 67.0, 65.7 | 68.1, 67.2 |
| TCP within a node too | **51.5**, 52.0 | **58.7**, 59.0 | 71.8, 73.6 | **63.8**, 69.0 |

The turns used each winner. MPICH 4, the closest rival, also ran with A and C in both floods. In the last sitting C was its best in both.

The search also tried the script, with single short runs of 148cf19c, and **on the disturbed host it did worse than older code.** The cores waited for 48 s in 33 s.
For 100 steps of the defaults, it took 4,177 µs a step, old 2,855, the floor 3,251, and the peers 12,515 to 19,278. For 20 steps, it and fbaa7b9 took 4,775 and 2,403 with the defaults, 2,352 and 1,359 in the
light job, and 26,617 and 87,650 in the flood. Such runs are mostly start-up and noise, but stolen time [later proved to be a real cost](stolen-time.md).
The overflows' median and longest recoveries were 2.17 and 16.03 ms against old's 1.44 and 1.80 with lanes, and 3.90 and 5.1 to 5.2 for both with 512 ranks.
Later, on a quiet host, 8 bytes took 7.5 µs on 2 ranks and 11.9 on 8, against MPICH 4's 6.9 and 9.1.

## Every run

Each cell is the mean step in µs, with the 99th percentile in brackets. MPICH 4 has settings A, C and E in the flood, and A and C in the mixed flood.
The new code had no recovery in these runs. It resent 265 kB in the last flood, and nothing elsewhere. Old had a recovery in nine of the ten floods.

| Case | seed | new | old | floor | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 | `lane_packets`; `lanes_closed` |
|---|---|---|---|---|---|---|---|---|---|
| `main-32-flood` | 1677244160 | 19,582 (32,174) | 51,879 (71,425) | 18,327 (26,006) | 44,273 (99,854); 41,383 (56,077); 43,298 (54,062) | 55,691 (61,231) | 61,952 (72,930) | 58,827 (70,114) | 1,705,027; 3 |
|  | 382459871 | 15,306 (25,170) | 40,365 (49,583) | 15,504 (24,772) | 35,454 (44,781); 38,039 (47,070); 43,645 (55,451) | not run | not run | not run | 1,707,260; 2 |
|  | 1064154960 | 13,238 (27,030) | 41,654 (50,131) | 15,495 (23,162) | 40,158 (47,133); 38,754 (47,101); 42,170 (55,216) | not run | not run | not run | 1,706,846; 3 |
|  | 569112589 | 16,891 (24,956) | 42,870 (51,722) | 16,946 (24,104) | 42,173 (47,536); 39,881 (48,590); 45,140 (58,907) | not run | not run | not run | 1,706,105; 4 |
|  | 1912601211 | 20,002 (50,759) | 53,428 (66,296) | 17,641 (24,985) | 39,515 (49,124); 41,042 (49,568); 42,483 (56,675) | not run | not run | not run | 1,706,220; 5 |
| `main-32-flood-mixed` | 3823775824 | 21,575 (29,533) | 48,534 (62,142) | 19,991 (26,635) | 38,343 (49,102); 36,298 (44,855) | 50,790 (61,721) | 54,513 (65,226) | 55,619 (68,508) | 1,350,367; 2 |
|  | 4011458104 | 17,904 (25,060) | 40,025 (59,850) | 19,590 (26,630) | 38,300 (50,227); 34,083 (41,613) | not run | not run | not run | 1,350,346; 2 |
|  | 1343928746 | 23,014 (29,194) | 42,921 (57,539) | 19,673 (32,686) | 41,372 (51,247); 38,761 (47,077) | not run | not run | not run | 1,350,374; 2 |
|  | 79240065 | 19,989 (29,495) | 43,291 (57,622) | 18,374 (25,779) | 37,092 (44,130); 38,633 (45,531) | not run | not run | not run | 1,348,101; 3 |
|  | 4242875684 | 21,310 (31,957) | 38,922 (55,563) | 17,931 (25,490) | 31,069 (37,197); 34,435 (43,866) | not run | not run | not run | 1,350,678; 2 |
| `main-32-defaults` | 1264325925 | 956 (10,867) | 1,101 (11,053) | 905 (10,742) | 1,082 (11,047) | 1,227 (11,191) | 1,086 (10,959) | 1,260 (11,163) | 153,926; 1 |
|  | 3933464269 | 1,001 (10,906) | 1,146 (11,190) | 945 (10,726) | 1,112 (10,993) | 1,260 (11,129) | 1,181 (11,117) | 1,292 (11,312) | 153,882; 0 |
|  | 702527919 | 1,095 (11,024) | 1,280 (11,445) | 985 (10,956) | 1,162 (11,316) | 1,234 (11,117) | 1,125 (11,076) | 1,259 (11,130) | 153,994; 0 |
|  | 3393680881 | 1,012 (10,968) | 1,073 (11,110) | 891 (10,727) | 989 (10,856) | 1,219 (11,025) | 1,214 (11,113) | 1,265 (11,182) | 153,899; 1 |
|  | 2388167191 | 937 (10,822) | 1,053 (11,042) | 837 (10,679) | 1,051 (10,873) | 1,197 (10,979) | 1,094 (11,013) | 1,272 (11,153) | 153,633; 3 |
| `main-32-burst` | 1488927235 | 4,277 (12,411) | 6,610 (12,267) | 2,893 (12,023) | 4,963 (13,667) | 7,167 (16,660) | 5,961 (15,418) | 7,872 (17,954) | 412,052; 1 |
|  | 2998826748 | 4,692 (12,381) | 7,157 (12,339) | 2,792 (12,357) | 4,921 (14,120) | 7,747 (17,405) | 6,494 (16,764) | 7,835 (17,661) | 411,736; 0 |
|  | 143987791 | 4,493 (12,525) | 7,498 (12,380) | 2,885 (12,376) | 5,789 (14,776) | 9,294 (18,924) | 6,525 (15,921) | 7,920 (17,140) | 412,013; 1 |
|  | 189340298 | 4,638 (12,310) | 7,143 (12,247) | 2,796 (12,110) | 5,419 (14,016) | 10,706 (20,061) | 7,432 (16,668) | 8,787 (18,387) | 411,820; 1 |
|  | 3102313124 | 4,354 (12,117) | 7,192 (12,321) | 2,880 (12,115) | 5,222 (14,249) | 8,819 (18,265) | 6,263 (15,621) | 6,509 (15,901) | 411,458; 3 |
| `main-32-small-halos` | 1041265214 | 380 (551) | 572 (880) | 329 (491) | 440 (636) | 631 (757) | 479 (718) | 734 (1,036) | 459,913; 3 |
|  | 501516877 | 362 (510) | 497 (653) | 359 (539) | 459 (770) | 579 (907) | 577 (685) | 702 (834) | 460,540; 1 |
|  | 687035266 | 380 (590) | 472 (752) | 329 (441) | 499 (613) | 605 (1,009) | 565 (839) | 685 (802) | 460,154; 1 |
|  | 3866610081 | 393 (587) | 500 (663) | 351 (460) | 500 (707) | 655 (805) | 586 (729) | 685 (889) | 460,517; 1 |
|  | 89919676 | 351 (479) | 433 (558) | 315 (406) | 492 (605) | 664 (1,011) | 489 (641) | 670 (801) | 460,732; 1 |
| `main-32-48k-halos` | 1027263826 | 500 (1,002) | 1,237 (2,641) | 385 (663) | 618 (1,116) | 768 (1,334) | 698 (893) | 883 (1,912) | 265,043; 0 |
|  | 1418498606 | 489 (818) | 1,112 (1,870) | 330 (508) | 673 (1,473) | 879 (2,217) | 752 (1,606) | 864 (1,705) | 264,865; 1 |
|  | 1245700890 | 450 (609) | 1,110 (1,372) | 314 (441) | 578 (701) | 732 (1,314) | 652 (767) | 694 (945) | 265,103; 1 |
|  | 3301376079 | 455 (664) | 879 (1,291) | 321 (472) | 567 (653) | 622 (866) | 685 (810) | 677 (834) | 264,882; 0 |
|  | 2699431252 | 426 (564) | 1,078 (1,353) | 355 (479) | 667 (768) | 819 (1,191) | 654 (799) | 674 (867) | 265,110; 0 |
| `main-32-128k-halos` | 3843241130 | 805 (1,417) | 1,324 (2,259) | 618 (1,734) | 1,024 (2,915) | 1,203 (3,489) | 1,102 (2,689) | 1,270 (2,555) | 136,067; 0 |
|  | 549972723 | 839 (2,334) | 1,344 (3,436) | 637 (1,477) | 941 (2,114) | 1,131 (2,879) | 1,097 (2,191) | 1,314 (2,467) | 136,049; 0 |
|  | 100517863 | 716 (893) | 1,257 (1,558) | 613 (989) | 903 (2,114) | 966 (1,512) | 957 (1,104) | 1,170 (1,514) | 136,207; 0 |
|  | 3251054866 | 696 (847) | 1,333 (1,695) | 545 (840) | 891 (1,045) | 1,021 (1,710) | 924 (1,107) | 1,127 (1,549) | 136,261; 0 |
|  | 341426632 | 695 (852) | 1,250 (1,596) | 504 (849) | 828 (1,046) | 979 (1,484) | 950 (1,223) | 1,075 (1,242) | 136,107; 2 |
| `main-32-large-halos` | 4216901539 | 7,102 (9,357) | 7,980 (11,024) | 6,392 (8,486) | 8,052 (8,809) | 6,457 (7,975) | 5,665 (6,554) | 7,597 (8,623) | 44,530; 1 |
|  | 1238966403 | 8,624 (13,251) | 10,146 (14,688) | 6,503 (9,218) | 8,436 (11,752) | 8,232 (11,607) | 6,896 (9,306) | 8,819 (12,366) | 44,559; 1 |
|  | 4017020175 | 6,407 (7,261) | 6,910 (9,148) | 5,803 (6,556) | 8,121 (9,042) | 6,333 (7,736) | 6,537 (8,584) | 8,536 (9,611) | 44,466; 0 |
|  | 1517273175 | 6,935 (8,124) | 7,560 (9,553) | 7,006 (10,341) | 9,217 (11,475) | 7,833 (9,257) | 7,032 (9,250) | 9,505 (11,972) | 44,402; 2 |
|  | 2941853353 | 6,813 (7,842) | 7,094 (8,275) | 5,768 (6,242) | 7,718 (8,445) | 5,497 (5,974) | 5,331 (5,866) | 7,436 (9,357) | 44,484; 0 |
| `main-32-busy-defaults` | 2544438546 | 1,802 (10,915) | 5,092 (13,563) | timed out | 4,087 (23,776) | 3,596 (14,778) | timed out | timed out | 153,737; 2 |
|  | 3363456352 | 1,779 (10,856) | 4,892 (12,109) | not run | 3,909 (23,960) | 3,467 (15,998) | not run | not run | 153,879; 1 |
|  | 497820931 | 1,762 (10,868) | 5,764 (18,538) | not run | 3,374 (16,070) | 3,567 (14,918) | not run | not run | 154,094; 0 |
|  | 3581708897 | 1,838 (10,942) | 5,100 (13,595) | not run | 4,439 (23,964) | 3,460 (15,977) | not run | not run | 154,017; 0 |
|  | 1597177519 | 1,676 (10,797) | 4,696 (11,970) | not run | 4,324 (20,017) | 3,219 (15,906) | not run | not run | 153,946; 1 |
| `main-16-tcp` | 3446923426 | 953 (2,841) | 939 (2,999) | 965 (3,035) | 868 (2,866) | 896 (2,881) | 915 (2,888) | 902 (2,889) | 418,435; 1 |
|  | 3670618457 | 935 (2,806) | 889 (2,871) | 869 (2,948) | 772 (2,791) | 795 (2,789) | 814 (2,817) | 819 (2,834) | 418,090; 3 |
|  | 324156484 | 1,060 (2,882) | 944 (3,019) | 944 (3,040) | 839 (2,843) | 939 (2,910) | 907 (2,902) | 935 (2,933) | 418,301; 4 |
|  | 3188294271 | 906 (2,787) | 824 (2,910) | 852 (2,913) | 786 (2,792) | 807 (2,774) | 821 (2,802) | 832 (2,812) | 418,236; 5 |
|  | 1925478107 | 855 (2,740) | 801 (2,876) | 843 (2,898) | 779 (2,748) | 817 (2,783) | 801 (2,770) | 823 (2,785) | 418,212; 6 |
| `main-512` | 1817922561 | 20,988 (25,385) | 22,559 (27,222) | not run | not run | not run | 24,891 (46,720) | 32,887 (57,530) | 0; 0 |
|  | 3618615128 | 19,766 (24,428) | 20,408 (25,175) | not run | not run | not run | 24,871 (33,069) | 25,104 (42,102) | 0; 0 |
|  | 2352814559 | 23,220 (30,483) | 21,443 (25,476) | not run | not run | not run | 27,328 (50,653) | 23,798 (31,514) | 0; 0 |
|  | 2005137229 | 19,647 (23,481) | 22,328 (32,206) | not run | not run | not run | 31,240 (37,292) | 35,444 (46,209) | 0; 0 |
|  | 2756800902 | 18,849 (22,526) | 19,637 (23,229) | not run | not run | not run | 26,261 (37,744) | 30,952 (34,964) | 0; 0 |
