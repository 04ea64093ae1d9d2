# The speed of the second release

The aim was twice the best peer's speed on the flood, and a lead in every other case. This entry measures the final code, 2ac3aca9 ("new"), against the first
release (bd9037a, "old"), four peers, `bench/floor` and the first version (fbaa7b9). It was measured by a model that wrote none of the code.

**The flood runs at 2.19 times the best peer's speed, and at 1.95 to 2.15 in single turns. Five of the eleven cases meet their targets.** Two cases are clearly slower than the best peer,
and one of those is slower than old. Recoveries with lanes are now shorter than old's. The main job shows no gain over [two earlier sittings](#the-three-sittings), and only three cases met their targets in all three.

## Method

A virtual machine with 32 cores of an AMD EPYC (Zen 3: family 25, model 1) and 128 GiB ran nothing else, and played all nodes on loopback. In a *turn* each library runs each case once, on the same new seed, as in

```
bench/driver/compare.py --baseline OLD/build --libraries sluice,floor,mpich,mpich5,openmpi,openmpi5 --quick --brief CASE
```

A throw-away script called the driver's `measure()` in that way, so that it could choose the peers' settings for the floods. There were five turns, and no run is left out.
Sluice had its default settings. The program checks every answer, and all digests agreed.

The turns took 305, 281, 281, 279 and 276 s. The host kept the cores waiting for 34 s in all in the first, which is slower for most libraries, and for 1 to 2 s in each of the others.

**The rule was fixed before the run:** the best peer's median step over Sluice's median step. Each setting of a peer counts as a peer of its own. A turn's ratio is against the fastest peer of that turn.

- The peers are MPICH 4.0.2 and 5.0.2, and Open MPI 4.1.4 and 5.0.11. Outside the floods each has the one setting that earlier searches favoured, so a peer may have a better one there.
- MPICH 5 hangs in wildcard receives across nodes, so its collectors receive by rank. MPICH spins, and so was not run with 512 ranks.
- Neither Open MPI nor the floor finished the busy case within 12 s. The floor cannot run halos of over 64 KiB, or more ranks than cores.

## The targets

Above 1, Sluice is faster, except in the last column.

| Case | against old | best peer | against it | in each turn | target | verdict | its step over the floor's |
|---|---|---|---|---|---|---|---|
| `main-32-flood` | 2.22 | MPICH 4 | **2.19** | 1.96, 2.06, 1.95, 2.15, 2.07 | 2.00 | met | 1.10 |
| `main-32-flood-mixed` | 1.87 | MPICH 4 | **1.63** | 1.61, 1.55, 1.55, 2.12, 1.70 | 1.70 | missed | 1.31 |
| `main-32-defaults` | 1.09 | MPICH 4 | **1.12** | 1.14, 1.14, 1.12, 1.11, 1.09 | 1.10 | met | 1.09 |
| `main-32-burst` | 1.68 | MPICH 4 | **1.37** | 1.37, 1.37, 1.13, 1.37, 1.36 | 1.35 | met | 1.35 |
| `main-32-small-halos` | 1.42 | MPICH 4 | **1.33** | 1.25, 1.25, 1.33, 1.26, 1.24 | 1.35 | missed | 1.08 |
| `main-32-48k-halos` | 1.62 | MPICH 4 | **0.99** | 1.21, 0.98, 1.12, 0.99, 1.18 | 1.10 | missed | 1.21 |
| `main-32-128k-halos` | 1.77 | MPICH 4 | **1.31** | 1.30, 1.36, 1.23, 1.15, 1.34 | 1.10 | met |  |
| `main-32-large-halos` | 1.08 | Open MPI 4 | **0.85** | 0.96, 0.93, 0.90, 0.81, 0.81 | 1.10 | missed |  |
| `main-32-busy-defaults` | 2.76 | MPICH 5 | **1.93** | 1.80, 2.10, 1.85, 2.14, 1.81 | 1.00 | met |  |
| `main-16-tcp` | 0.96 | MPICH 4 | **0.90** | 0.87, 0.91, 0.89, 0.90, 0.91 | 1.00 | missed | 1.00 |
| `main-512` | 1.03 | Open MPI 4 | **1.22** | 1.25, 1.27, 1.24, 1.13, 1.22 | 1.50 | missed |  |

- **The flood's lead has little slack.** The rule's 2.19 is above every turn's ratio, because a turn is judged against the fastest of MPICH's three settings in it. Two turns are under 2, and the median of the turns is 2.06.
- **The defaults and the bursts are met by under 2%.** Each misses in one turn.
- **Halos of 48 KiB are level with MPICH by the rule,** although three turns meet the target. Sluice's step ranged from 468 to 573 µs, while MPICH's stayed within 541 to 553 after the first turn.
- The light job (`small-halos`) misses in every turn. The median of its turns is 1.25.
- With 16 nodes the floor itself reaches only 0.91 of the best peer's speed, so this target needs more than a cheaper protocol.
- The bursts, the mixed flood and halos of 48 KiB are well over a tenth from the floor, and the flood is at a tenth. [The flood's entry](flood.md#what-stops-the-rest) says what stops the bursts and the light job.
  We have not found why the mixed flood and those halos are so far from it.
  Other entries cover [1 MiB](real-programs.md#halos-of-1-mib), [16 nodes](small-exchanges.md#what-is-left) and [512 ranks](crowded-hosts.md).

These targets were not measured again here:

| Target | Figure | Verdict |
|---|---|---|
| 1.25 on real machines of 8 cores | [1.34 on 48](slow-network-intake.md#the-last-sitting) at 9ba724cc, level with old; 1.07 to 1.47 in four sittings | within the noise |
| the same with 0.1% loss | [5.1](third-thousand.md#the-main-job-on-48-machines-of-8-cores), with earlier code | met then |
| going round 4,096 senders takes at most twice as long as sender by sender | [1.5 times](fetching-ahead.md), with earlier code | met then |

That a computing rank serves its peers, and that lanes survive faults, is for the tests and [the check of the promises](promises-checked.md) to show.

## The costs

| Aim | new | old | Verdict | 148cf19c against old, in its sitting | a8a9447f, likewise |
|---|---|---|---|---|---|
| recoveries no longer than old's: the median in ms, with lanes | 0.73 | 0.80 | met | 1.46 against 0.84 | 1.11 against 0.96 |
| the longest of those | 1.40 | 1.74 | met | 15.5 against 1.65 | 4.29 against 2.19 |
| the median with 512 ranks, which have no lanes | 3.17 | 2.92 | **missed** | 3.33 against 3.04 | 3.67 against 3.50 |
| the longest of those | 4.40 | 4.16 | **missed** | 4.38 against 4.36 | 5.92 against 5.77 |
| at most 5% of bytes resent, in the worst run: with lanes; with 512 ranks | 4.6%; 0.8% | 3.2%; 0.7% | met | 2.7%; 0.7% against 3.4%; 0.8% | 4.2%; 0.8% against 3.2%; 0.7% |
| a waiting rank uses under 1% of a core | 0.44% | 0.24% | met | 0.43% against 0.23% | 0.44% against 0.26% |
| the slowest 1% of steps are no longer than old's | | | met in all eleven medians, and in 53 of the 55 turns | met in nine cases | met in all eleven |

With lanes, recoveries are shorter than old's in all three runs, now that [a waiting rank lends its core during a stop](draining-lanes.md#what-the-slowest-waited-for). There are also fewer of them,
but more bytes are resent, and the step is 2% longer than old's. **With 512 ranks the median is longer in all three runs,** and by 5 to 10% in all three sittings, so we no longer take that for noise.

The case with lanes is the flood with `--steps 15 --warmup 2 --late-every 1 --late-ms 150`, and the other is the driver's `overflow`. Each cell has the step in ms, the number of recoveries, their median and longest in ms,
and `bytes_resent` over `bytes_delivered`.

| | seed | new | old |
|---|---|---|---|
| with lanes | 209704285 | 172.5; 8; 0.76, 1.11; 4.25% | 169.8; 17; 0.79, 1.74; 3.15% |
| | 2082545242 | 173.2; 13; 0.68, 1.40; 4.11% | 167.9; 17; 0.80, 1.67; 3.21% |
| | 3192768218 | 173.3; 11; 0.73, 1.10; 4.63% | 170.1; 17; 0.94, 1.52; 3.18% |
| 512 ranks | 3393275389 | 178.2; 17; 3.43, 4.40; 0.75% | 178.0; 17; 3.20, 4.16; 0.68% |
| | 1201981287 | 178.9; 17; 3.17, 3.72; 0.54% | 178.0; 17; 2.92, 3.31; 0.59% |
| | 2646818213 | 176.8; 17; 3.01, 4.04; 0.69% | 179.0; 17; 2.92, 3.42; 0.66% |

In each of three runs of `idle`, a rank that waited for 2 s used 0.44% of a core, against old's 0.24. An agent used 0.38, 0.44 and 0.44%, against 0.31, 0.38 and 0.30.

**Small messages between nodes,** in µs. The ping-pong is `pingpong-tcp`, one way. The swap and the halo are the survey's `swap.8` and `halo.waitall.500`, which all ranks do at once.
The two newer peers have no figure there: the script did not tell their wrappers which compiler to use, so their survey was not built.

| | new | old | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 |
|---|---|---|---|---|---|---|
| ping-pong of 8 bytes, 2 ranks as 2 nodes | 8.4, 8.9, 9.0 | 8.6, 8.1, 8.5 | 5.9, 7.4, 7.8 | 7.4, 9.9, 9.1 | 8.9, 8.6, 8.5 | 9.9, 9.2, 9.2 |
| 8 as 4 | 9.2, 9.0, 9.1 | 8.5, 8.5, 8.3 | 10.4, 8.3, 7.7 | 9.2, 9.9, 8.0 | 11.3, 7.2, 7.8 | 7.6, 10.0, 9.6 |
| of 8 KiB, 2 as 2 | 15.2, 16.6, 16.5 | 14.7, 14.0, 14.3 | 7.6, 11.7, 10.7 | 9.0, 12.1, 11.8 | 13.0, 13.8, 12.5 | 13.1, 12.3, 12.3 |
| 8 as 4 | 17.1, 15.8, 16.0 | 14.4, 14.2, 14.3 | 14.7, 11.2, 9.7 | 12.2, 12.8, 8.7 | 15.3, 10.7, 9.3 | 10.4, 12.6, 12.5 |
| swap of 8 bytes, 8 as 4 | 18.0, 13.0, 13.9 | 75.8, 45.8, 45.9 | 13.6, 14.9, 11.1 | | 13.8, 12.9, 12.7 | |
| 32 as 4 | 21.6, 21.4, 20.6 | 15.1, 13.3, 13.8 | 17.2, 18.7, 17.5 | | 17.8, 21.7, 17.7 | |
| halo of 500 bytes, 8 as 4 | 218.4, 43.0, 50.3 | 58.2, 57.8, 55.8 | 50.9, 57.7, 49.6 | | 64.3, 56.6, 54.6 | |
| 32 as 4 | 87.1, 78.3, 69.2 | 47.6, 41.7, 75.7 | 35.0, 42.1, 45.1 | | 43.0, 47.4, 44.5 | |

A ping-pong takes 5 to 7% longer than old's at 8 bytes, and 12 to 15% at 8 KiB. At 16 and 32 KiB, [runs of earlier code](small-exchanges.md) found about 35%.
**With 32 ranks the swap and the halo take 1.6 times as long as old's,** and 1.2 and 1.9 times as long as MPICH's.
Our one halo of 218 µs is unexplained, and so is old's slow swap on 8 ranks. [Another program](small-exchanges.md#what-is-left) had that at 11.7 µs, so we claim no gain there.

**The 99th percentile of steps,** as medians in µs. In runs of 150 or 200 steps it rests on two or three of them. Where collectors sleep for 10 ms in every 50th step, it is mostly that sleep.

| Case | new | old | best peer | new over old, in each turn | verdict |
|---|---|---|---|---|---|
| `main-32-flood` | 28,137 | 48,615 | 47,052 | 0.51, 0.56, 0.54, 0.62, 0.56 | met |
| `main-32-flood-mixed` | 29,326 | 45,105 | 43,148 | 0.65, 0.70, 0.65, 0.65, 0.82 | met |
| `main-32-defaults` | 10,835 | 11,011 | 10,857 | 0.98, 0.99, 0.98, 0.99, 0.99 | met |
| `main-32-burst` | 12,233 | 12,306 | 14,679 | 0.99, 0.99, 0.98, 0.97, 1.00 | met |
| `main-32-small-halos` | 477 | 825 | 589 | 0.82, 0.57, 0.56, 0.72, 0.80 | met |
| `main-32-48k-halos` | 686 | 1,217 | 666 | 0.55, 0.56, 0.53, 0.56, 0.52 | met |
| `main-32-128k-halos` | 886 | 1,548 | 1,017 | 0.61, 0.56, 0.63, 0.60, 0.55 | met |
| `main-32-large-halos` | 6,723 | 7,652 | 5,801 | 0.93, 0.90, 0.84, 0.94, 0.84 | met |
| `main-32-busy-defaults` | 10,799 | 12,000 | 15,082 | 0.90, 0.90, 0.91, 0.78, 0.90 | met |
| `main-16-tcp` | 2,784 | 2,878 | 2,776 | 0.97, 0.98, 0.96, 0.96, 0.95 | met |
| `main-512` | 23,482 | 23,810 | 35,247 | 0.98, 1.01, 1.02, 0.94, 0.99 | met |

## Against the first version

[fbaa7b9](baseline.md) ran today's benchmark binary, in three turns after the others, with the same digests. Each cell is the mean step in µs, with the 99th percentile in brackets.

| Case | new | fbaa7b9 | ratio of medians |
|---|---|---|---|
| `main-32-defaults` | 941 (10,822), 962 (10,903), 941 (10,830) | 2,082 (11,593), 2,137 (11,620), 2,121 (11,571) | **2.25** |
| `main-32-small-halos` | 376 (517), 375 (527), 397 (544) | 1,161 (1,556), 1,177 (1,626), 1,181 (1,604) | **3.13** |
| `main-32-flood` | 16,423 (24,831), 14,285 (29,105), 17,854 (28,522) | 65,582 (94,871), 65,856 (97,854), 66,225 (90,802) | **4.01** |

The ratios were 2.04, 2.74 and 3.42 in the first sitting, and 2.25, 3.51 and 3.15 in the second.

## The three sittings

All had the same method and the same kind of machine. The first two recorded its processor only as an AMD EPYC.

| Sitting | code | its runs are in this file at | the host |
|---|---|---|---|
| first | 148cf19c | dc83858b | calm, but for 21 s of waiting in the first turn |
| second | a8a9447f | 0ab99322 | 157 s of waiting in the first turn, and a slow fifth turn for every library |
| third | 2ac3aca9 | [the end](#every-run) | calm, but for 34 s in the first turn |

A cell with three figures has the sittings in order, and the bold ones meet the target. The 15 turns mix three commits, so they show the spread and decide no verdict.

| Case | target | against the best peer | the 15 turns: median (range) | turns that meet it | against old | its step over the floor's |
|---|---|---|---|---|---|---|
| `main-32-flood` | 2.00 | **2.11**, **2.15**, **2.19** | 2.06 (1.92 to 2.46) | 11 | 2.67, 2.25, 2.22 | 0.99, 1.00, 1.10 |
| `main-32-flood-mixed` | 1.70 | 1.64, 1.59, 1.63 | 1.66 (1.43 to 2.12) | 5 | 2.12, 1.94, 1.87 | 1.10, 1.26, 1.31 |
| `main-32-defaults` | 1.10 | 1.09, 1.08, **1.12** | 1.09 (0.81 to 1.16) | 7 | 1.14, 1.14, 1.09 | 1.08, 1.10, 1.09 |
| `main-32-burst` | 1.35 | 1.23, **1.52**, **1.37** | 1.31 (1.09 to 1.52) | 7 | 1.79, 1.74, 1.68 | 1.27, 1.36, 1.35 |
| `main-32-small-halos` | 1.35 | **1.39**, 1.26, 1.33 | 1.26 (0.92 to 1.58) | 3 | 1.32, 1.14, 1.42 | 1.15, 1.24, 1.08 |
| `main-32-48k-halos` | 1.10 | **1.29**, **1.32**, 0.99 | 1.17 (0.97 to 1.43) | 9 | 2.07, 2.21, 1.62 | 1.08, 1.05, 1.21 |
| `main-32-128k-halos` | 1.10 | **1.26**, **1.19**, **1.31** | 1.21 (0.88 to 1.37) | 13 | 1.72, 1.54, 1.77 |  |
| `main-32-large-halos` | 1.10 | 0.94, 0.85, 0.85 | 0.93 (0.60 to 1.02) | 0 | 1.14, 1.12, 1.08 |  |
| `main-32-busy-defaults` | 1.00 | **2.10**, **1.86**, **1.93** | 1.91 (1.69 to 2.23) | 15 | 2.79, 2.83, 2.76 |  |
| `main-16-tcp` | 1.00 | 0.90, 0.91, 0.90 | 0.90 (0.75 to 1.17) | 1 | 0.94, 0.96, 0.96 | 1.03, 1.01, 1.00 |
| `main-512` | 1.50 | 1.32, 1.31, 1.22 | 1.22 (0.90 to 1.40) | 0 | 1.03, 1.01, 1.03 |  |

- **Met every time:** the flood, halos of 128 KiB and the busy host. The flood is at about 2.1, and a single turn may fall under 2.
- **Missed every time:** the mixed flood, halos of 1 MiB, 16 nodes and 512 ranks. With 16 nodes Sluice is also 4 to 6% slower than old each time.
- **The other four verdicts change with the sitting:** the defaults, the bursts, the light job and halos of 48 KiB. Their targets lie within the spread, so one sitting's verdict says little.
- **The changes since 148cf19c did not measurably speed up the main job.** In a direct comparison, which is also at 0ab99322, 13b486bd took 0.95 to 1.06 times as long as 148cf19c.
- **Both floods have moved away from the floor,** the mixed one in each sitting. There Sluice took 18.9, 22.6 and 19.9 ms a step, and the floor 17.1, 18.0 and 15.2.
  In the flood they took 16.2, 18.4 and 18.0, against 16.3, 18.4 and 16.4. Their lead over old shrank too, while that over the peers did not. The direct comparison above and
  [a later one](small-exchanges.md#a-second-pass) found no loss beyond their noise, but none set the final code directly against 148cf19c. So a small loss is not ruled out.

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

The turns used each winner. MPICH 4, the closest rival, also ran with A and C in both floods. In the last sitting C was its best in the flood, and A in the mixed one.

The search also tried the script, with single short runs of 148cf19c, and **on the disturbed host it did worse than older code.** The cores waited for 48 s in 33 s.
For 100 steps of the defaults, it took 4,177 µs a step, old 2,855, the floor 3,251, and the peers 12,515 to 19,278. For 20 steps, it and fbaa7b9 took 4,775 and 2,403 with the defaults, 2,352 and 1,359 in the
light job, and 26,617 and 87,650 in the flood. Such runs are mostly start-up and noise, but stolen time [later proved to be a real cost](stolen-time.md).
The overflows' median and longest recoveries were 2.17 and 16.03 ms against old's 1.44 and 1.80 with lanes, and 3.90 and 5.1 to 5.2 for both with 512 ranks.
Later, on a quiet host, 8 bytes took 7.5 µs on 2 ranks and 11.9 on 8, against MPICH 4's 6.9 and 9.1.

## Every run

Each cell is the mean step in µs, with the 99th percentile in brackets. MPICH 4 has settings A, C and E in the flood, and A and C in the mixed flood.
The new code had one recovery in these runs, in the last mixed flood, where it resent 1.9 MB. It resent 16 bytes in the first, and nothing elsewhere. Old had a recovery in nine of the ten floods.

| Case | seed | new | old | floor | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 | `lane_packets`; `lanes_closed` |
|---|---|---|---|---|---|---|---|---|---|
| `main-32-flood` | 2383958803 | 20,591 (32,478) | 47,976 (64,275) | 18,213 (29,467) | 40,685 (47,749); 40,461 (51,181); 42,751 (56,772) | 57,128 (68,434) | 57,452 (68,294) | 51,400 (61,282) | 1,707,178; 1 |
|  | 1523741512 | 19,407 (28,137) | 44,211 (50,266) | 17,022 (24,133) | 40,304 (48,040); 40,192 (48,287); 39,900 (47,995) | 52,634 (57,288) | 56,335 (65,806) | 49,665 (61,332) | 1,707,295; 1 |
|  | 4282179097 | 18,026 (26,203) | 40,015 (48,615) | 16,372 (22,908) | 35,070 (46,226); 39,387 (47,052); 36,629 (46,256) | 51,979 (61,226) | 54,279 (65,804) | 52,160 (62,188) | 1,706,342; 0 |
|  | 711783217 | 16,439 (28,497) | 40,013 (45,638) | 13,942 (22,080) | 41,182 (47,291); 35,394 (42,622); 42,540 (48,710) | 50,681 (64,719) | 49,936 (61,170) | 50,924 (61,141) | 1,706,131; 4 |
|  | 3874386120 | 16,580 (26,124) | 39,455 (46,396) | 15,845 (22,927) | 34,246 (45,049); 34,758 (43,912); 37,899 (56,295) | 53,773 (65,283) | 57,086 (76,091) | 50,952 (60,865) | 1,706,912; 1 |
| `main-32-flood-mixed` | 1460331781 | 22,591 (34,046) | 38,972 (52,264) | 18,614 (23,562) | 36,403 (43,967); 39,336 (86,870) | 65,340 (131,218) | 58,006 (71,749) | 60,191 (79,201) | 1,348,666; 5 |
|  | 2603899359 | 19,911 (29,256) | 37,153 (41,797) | 18,886 (25,881) | 31,285 (37,939); 30,920 (39,701) | 50,805 (56,307) | 45,008 (53,528) | 59,773 (68,746) | 1,349,774; 3 |
|  | 585914401 | 20,976 (29,326) | 38,122 (45,105) | 14,883 (21,961) | 32,545 (45,951); 38,941 (46,804) | 55,397 (62,703) | 54,107 (66,724) | 51,197 (58,732) | 1,350,553; 1 |
|  | 2021974101 | 15,142 (26,918) | 34,714 (41,351) | 14,542 (21,895) | 33,545 (43,148); 32,031 (44,582) | 51,042 (63,576) | 54,224 (63,403) | 54,927 (69,481) | 1,350,130; 3 |
|  | 3173248929 | 18,996 (38,350) | 35,326 (46,921) | 15,168 (23,190) | 32,367 (38,546); 34,187 (40,102) | 57,445 (64,636) | 48,006 (59,795) | 50,659 (60,888) | 1,342,739; 41 |
| `main-32-defaults` | 4234256723 | 1,000 (10,918) | 1,135 (11,113) | 982 (10,770) | 1,185 (10,914) | 1,238 (11,129) | 1,136 (10,973) | 1,296 (11,131) | 154,158; 0 |
|  | 1936515883 | 941 (10,830) | 1,021 (10,949) | 854 (10,690) | 1,076 (10,868) | 1,136 (10,987) | 1,168 (11,047) | 1,233 (11,103) | 154,010; 1 |
|  | 557386706 | 922 (10,835) | 1,021 (11,071) | 860 (10,674) | 1,035 (10,857) | 1,222 (11,016) | 1,111 (10,955) | 1,235 (11,102) | 153,896; 0 |
|  | 2912725856 | 953 (10,891) | 1,055 (11,011) | 888 (10,657) | 1,054 (10,840) | 1,190 (10,973) | 1,108 (10,916) | 1,194 (11,098) | 154,045; 1 |
|  | 2674407635 | 909 (10,807) | 1,005 (10,966) | 850 (10,685) | 989 (10,829) | 1,107 (10,947) | 1,039 (10,910) | 1,126 (10,954) | 153,476; 2 |
| `main-32-burst` | 2485546985 | 4,664 (12,360) | 7,285 (12,457) | 3,487 (12,369) | 6,373 (15,793) | 9,579 (18,858) | 6,919 (16,271) | 9,159 (18,905) | 411,883; 2 |
|  | 4241080421 | 4,254 (12,233) | 6,862 (12,306) | 3,171 (12,309) | 5,831 (14,709) | 8,914 (18,884) | 6,439 (15,651) | 8,288 (17,542) | 411,805; 0 |
|  | 2076665753 | 4,070 (12,041) | 6,338 (12,265) | 2,404 (12,031) | 4,612 (13,498) | 7,566 (17,541) | 5,346 (14,885) | 7,810 (17,192) | 411,752; 4 |
|  | 395426169 | 4,082 (12,251) | 6,670 (12,653) | 2,353 (12,061) | 5,606 (14,679) | 7,676 (17,533) | 6,198 (15,274) | 6,823 (16,447) | 412,119; 1 |
|  | 2679118332 | 3,552 (11,947) | 6,874 (11,982) | 3,027 (12,056) | 5,126 (14,198) | 7,389 (16,837) | 4,839 (14,306) | 6,790 (16,183) | 412,440; 2 |
| `main-32-small-halos` | 1047661772 | 412 (677) | 503 (825) | 344 (532) | 517 (785) | 674 (1,124) | 604 (1,066) | 731 (1,321) | 460,502; 3 |
|  | 3327745044 | 353 (476) | 562 (835) | 302 (387) | 440 (658) | 659 (887) | 562 (702) | 600 (823) | 460,176; 1 |
|  | 2886436882 | 355 (477) | 643 (856) | 329 (439) | 472 (563) | 631 (957) | 567 (651) | 669 (763) | 460,227; 0 |
|  | 212145000 | 393 (505) | 503 (706) | 332 (436) | 494 (575) | 658 (826) | 567 (702) | 670 (793) | 460,471; 1 |
|  | 4165632483 | 337 (438) | 407 (546) | 304 (392) | 419 (589) | 530 (704) | 467 (562) | 548 (701) | 460,297; 1 |
| `main-32-48k-halos` | 3086974288 | 573 (887) | 1,194 (1,623) | 459 (733) | 694 (914) | 844 (1,761) | 698 (976) | 764 (1,243) | 264,934; 0 |
|  | 3411173818 | 558 (686) | 859 (1,217) | 457 (532) | 547 (764) | 664 (847) | 715 (836) | 677 (894) | 265,117; 0 |
|  | 3718764805 | 485 (618) | 859 (1,176) | 505 (600) | 541 (634) | 640 (931) | 589 (730) | 679 (847) | 264,806; 1 |
|  | 2058974428 | 552 (722) | 953 (1,298) | 437 (517) | 546 (664) | 658 (1,224) | 640 (794) | 726 (933) | 265,133; 1 |
|  | 2071021045 | 468 (609) | 893 (1,177) | 444 (529) | 553 (666) | 626 (776) | 575 (687) | 681 (882) | 264,894; 1 |
| `main-32-128k-halos` | 1033913613 | 728 (1,156) | 1,276 (1,909) | not run | 947 (1,839) | 1,095 (1,750) | 1,131 (1,512) | 1,189 (2,067) | 136,243; 0 |
|  | 3376531315 | 633 (788) | 1,175 (1,417) | not run | 906 (1,017) | 900 (1,287) | 861 (954) | 1,103 (1,320) | 136,148; 1 |
|  | 2400620724 | 690 (1,051) | 1,191 (1,666) | not run | 874 (975) | 949 (1,538) | 850 (958) | 968 (1,275) | 136,005; 0 |
|  | 3383147078 | 726 (886) | 1,254 (1,487) | not run | 837 (948) | 942 (2,303) | 908 (1,106) | 953 (1,245) | 135,919; 0 |
|  | 64167681 | 677 (848) | 1,224 (1,548) | not run | 909 (1,025) | 1,103 (1,540) | 1,009 (1,120) | 1,093 (1,262) | 136,145; 0 |
| `main-32-large-halos` | 900204563 | 6,808 (8,557) | 7,034 (9,182) | not run | 9,076 (9,725) | 7,118 (8,323) | 6,542 (7,407) | 8,847 (10,019) | 44,447; 2 |
|  | 605099611 | 5,621 (6,585) | 6,288 (7,338) | not run | 7,315 (8,613) | 5,277 (6,254) | 5,237 (6,381) | 7,136 (9,227) | 44,484; 2 |
|  | 2612796049 | 5,745 (6,402) | 6,618 (7,652) | not run | 8,386 (9,055) | 5,691 (7,694) | 5,191 (5,801) | 7,241 (8,402) | 44,482; 1 |
|  | 2491457264 | 6,098 (6,820) | 6,293 (7,240) | not run | 7,542 (8,202) | 5,263 (6,085) | 4,955 (5,612) | 6,939 (8,618) | 44,560; 0 |
|  | 677213769 | 6,099 (6,723) | 6,594 (8,017) | not run | 7,928 (8,766) | 5,300 (6,649) | 4,956 (5,486) | 7,471 (8,601) | 44,494; 0 |
| `main-32-busy-defaults` | 1826410963 | 1,800 (10,892) | 5,016 (12,081) | timed out | 3,561 (20,004) | 3,243 (15,972) | timed out | timed out | 153,600; 1 |
|  | 3534538138 | 1,630 (10,757) | 4,728 (12,000) | timed out | 4,200 (23,979) | 3,423 (15,252) | timed out | timed out | 153,877; 0 |
|  | 4257869180 | 1,787 (10,820) | 4,525 (11,863) | timed out | 4,074 (23,987) | 3,309 (14,037) | timed out | timed out | 153,637; 2 |
|  | 533224885 | 1,687 (10,799) | 4,735 (13,899) | timed out | 3,890 (23,879) | 3,610 (15,020) | timed out | timed out | 153,849; 1 |
|  | 1753982481 | 1,711 (10,787) | 4,600 (11,992) | timed out | 4,094 (23,999) | 3,098 (15,082) | timed out | timed out | 153,988; 1 |
| `main-16-tcp` | 3730468065 | 901 (2,797) | 898 (2,878) | 949 (3,028) | 785 (2,772) | 815 (2,778) | 789 (2,809) | 803 (2,809) | 418,141; 4 |
|  | 986772104 | 855 (2,775) | 808 (2,836) | 866 (2,923) | 807 (2,788) | 812 (2,770) | 782 (2,807) | 789 (2,790) | 417,996; 3 |
|  | 1117472611 | 868 (2,784) | 836 (2,889) | 860 (2,918) | 775 (2,781) | 810 (2,787) | 837 (2,803) | 812 (2,788) | 418,367; 0 |
|  | 3608445149 | 887 (2,788) | 843 (2,911) | 879 (2,939) | 802 (2,772) | 840 (2,797) | 811 (2,808) | 818 (2,797) | 418,129; 2 |
|  | 1562065525 | 861 (2,735) | 814 (2,875) | 850 (2,929) | 784 (2,776) | 805 (2,795) | 809 (2,823) | 810 (2,786) | 418,194; 1 |
| `main-512` | 2359598991 | 19,800 (24,779) | 20,545 (25,302) | not run | not run | not run | 28,785 (36,443) | 24,702 (37,940) | 0; 0 |
|  | 3531269434 | 18,808 (23,482) | 19,477 (23,291) | not run | not run | not run | 23,848 (28,734) | 26,696 (35,339) | 0; 0 |
|  | 1479578916 | 18,584 (23,381) | 19,737 (22,946) | not run | not run | not run | 23,044 (35,247) | 24,937 (33,452) | 0; 0 |
|  | 350776765 | 19,337 (23,301) | 19,944 (24,745) | not run | not run | not run | 21,805 (40,692) | 31,083 (36,760) | 0; 0 |
|  | 2207605224 | 19,293 (23,513) | 20,012 (23,810) | not run | not run | not run | 23,538 (32,223) | 28,503 (52,389) | 0; 0 |
