# The speed of the second release

The aim was twice the best peer's speed on the flood, and a lead in every other case. This entry measures the final code, a8a9447f ("new"), against the first
release (bd9037a, "old"), four peers, `bench/floor` and the first version (fbaa7b9). It was measured by a model that wrote none of the code.

**The flood runs at 2.15 times the best peer's speed, level with the floor. Five of the eleven cases meet their targets, but two of those five miss in most turns.** Two cases are slower than the best peer,
and one of those is slower than old. Recoveries are longer than old's. The main job shows no gain since [the earlier sitting](#the-earlier-sitting).

## Method

A virtual machine with 32 cores of an AMD EPYC and 128 GiB ran nothing else, and played all nodes on loopback. In a *turn* each library runs each case once, on the same new seed, as in

```
bench/driver/compare.py --baseline OLD/build --libraries sluice,floor,mpich,mpich5,openmpi,openmpi5 --quick --brief CASE
```

A throw-away script called the driver's `measure()` in that way, so that it could choose the peers' settings for the floods. There were five turns, and no run is left out.
Sluice had its default settings. The program checks every answer, and all digests agreed.

**The host was not steady.** The turns took 357, 312, 280, 284 and 361 s. It kept the cores waiting for 157 s in all in the first, and for 1 to 4 s in each of the others.
Most of the fifth was slow too, for every library, and we do not know why.

**The rule was fixed before the run:** the best peer's median step over Sluice's median step. Each setting of a peer counts as a peer of its own. A turn's ratio is against the fastest peer of that turn.

- The peers are MPICH 4.0.2 and 5.0.2, and Open MPI 4.1.4 and 5.0.11. Outside the floods each has the one setting that earlier searches favoured, so a peer may have a better one there.
- MPICH 5 hangs in wildcard receives across nodes, so its collectors receive by rank. MPICH spins, and so was not run with 512 ranks.
- Neither Open MPI nor the floor finished the busy case within 12 s. The floor cannot run halos of over 64 KiB, or more ranks than cores.

## The targets

Above 1, Sluice is faster, except in the last column.

| Case | against old | best peer | against it | in each turn | target | verdict | its step over the floor's |
|---|---|---|---|---|---|---|---|
| `main-32-flood` | 2.25 | MPICH 4 | **2.15** | 2.24, 2.06, 1.92, 2.31, 2.04 | 2.00 | met | 1.00 |
| `main-32-flood-mixed` | 1.94 | MPICH 4 | **1.59** | 1.64, 1.46, 2.09, 1.66, 1.43 | 1.70 | missed | 1.26 |
| `main-32-defaults` | 1.14 | MPICH 4 | **1.08** | 0.81, 1.00, 1.16, 1.13, 1.05 | 1.10 | missed | 1.10 |
| `main-32-burst` | 1.74 | MPICH 4 | **1.52** | 1.52, 1.50, 1.17, 1.19, 1.24 | 1.35 | met | 1.36 |
| `main-32-small-halos` | 1.14 | Open MPI 4 | **1.26** | 0.92, 1.26, 1.17, 1.34, 1.58 | 1.35 | missed | 1.24 |
| `main-32-48k-halos` | 2.21 | Open MPI 4 | **1.32** | 1.43, 1.08, 1.33, 0.97, 1.09 | 1.10 | met | 1.05 |
| `main-32-128k-halos` | 1.54 | MPICH 4 | **1.19** | 0.88, 1.19, 1.19, 1.31, 0.89 | 1.10 | met |  |
| `main-32-large-halos` | 1.12 | Open MPI 4 | **0.85** | 0.60, 1.02, 0.89, 0.93, 0.77 | 1.10 | missed |  |
| `main-32-busy-defaults` | 2.83 | MPICH 5 | **1.86** | 2.00, 1.76, 1.74, 1.91, 1.69 | 1.00 | met |  |
| `main-16-tcp` | 0.96 | Open MPI 4 | **0.91** | 0.75, 0.93, 0.94, 0.88, 1.17 | 1.00 | missed | 1.01 |
| `main-512` | 1.01 | Open MPI 4 | **1.31** | 0.90, 1.25, 1.29, 1.16, 1.15 | 1.50 | missed |  |

- **The flood's lead has little slack.** One turn is under 2, and the median of the turns is 2.06. Sluice's step ranged from 16.1 to 21.6 ms, and from 21.6 to 26.0 in three later runs with no peer beside them.
- **The bursts are met only by the rule.** Three turns are under the target, among them the two calmest, and the median of the turns is 1.24. MPICH's slow turns make the 1.52, so it is no gain over the earlier 1.23.
- **So are halos of 48 KiB,** where the median of the turns is 1.09. That median changes no other verdict.
- The light job (`small-halos`) was met only by the rule in the earlier sitting, and is now missed. The medians of its turns are 1.28 then and 1.26 now.
- With 512 ranks the rule's 1.31 is above every turn's ratio. Their median is 1.16.
- With 16 nodes the floor itself reaches only 0.92 of the best peer's speed, so this target needs more than a cheaper protocol.
- Sluice lost six cases in the first turn, and two or three in each calm one (the third and fourth). So [stolen time](stolen-time.md#result) may still cost it more than the peers.
- The bursts, the light job and the mixed flood are more than a tenth from the floor. [The flood's entry](flood.md#what-stops-the-rest) says what stops the first two. The third was at 1.10 before, and we have not found why it is now at 1.26.
  Other entries cover [1 MiB](real-programs.md#halos-of-1-mib), [16 nodes](small-exchanges.md#what-is-left) and [512 ranks](crowded-hosts.md).

These targets were not measured again here:

| Target | Figure | Verdict |
|---|---|---|
| 1.25 on real machines of 8 cores | [1.34 on 48](slow-network-intake.md#the-last-sitting) at 9ba724cc, level with old; 1.07 to 1.47 in four sittings | within the noise |
| the same with 0.1% loss | [5.1](third-thousand.md#the-main-job-on-48-machines-of-8-cores), with earlier code | met then |
| going round 4,096 senders takes at most twice as long as sender by sender | [1.5 times](fetching-ahead.md), with earlier code | met then |

That a computing rank serves its peers, and that lanes survive faults, is for the tests and [the check of the promises](promises-checked.md) to show.

## The costs

| Aim | new | old | Verdict | 148cf19c against old, in its sitting |
|---|---|---|---|---|
| recoveries no longer than old's: the median in ms, with lanes | 1.11 | 0.96 | **missed** | 1.46 against 0.84 |
| the longest of those | 4.29 | 2.19 | **missed** | 15.5 against 1.65 |
| the median with 512 ranks, which have no lanes | 3.67 | 3.50 | missed, by less than the runs differ | 3.33 against 3.04 |
| the longest of those | 5.92 | 5.77 | likewise | 4.38 against 4.36 |
| at most 5% of bytes resent, in the worst run: with lanes; with 512 ranks | 4.2%; 0.8% | 3.2%; 0.7% | met | 2.7%; 0.7% against 3.4%; 0.8% |
| a waiting rank uses under 1% of a core | 0.44% | 0.26% | met | 0.43% against 0.23% |
| the slowest 1% of steps are no longer than old's | | | met in all eleven medians, but not in 7 of the 55 turns | met in nine cases |

The recoveries of up to 16 ms [are gone](draining-lanes.md). Every step now has a recovery, as with old, where 148cf19c had 7 to 13 in a run, and more bytes are resent. The step is 2% longer than old's.
Later changes [made the recoveries as short as old's](draining-lanes.md#what-the-slowest-waited-for).

The case with lanes is the flood with `--steps 15 --warmup 2 --late-every 1 --late-ms 150`, and the other is the driver's `overflow`. Each cell has the step in ms, the number of recoveries, their median and longest in ms,
and `bytes_resent` over `bytes_delivered`.

| | seed | new | old |
|---|---|---|---|
| with lanes | 2620298021 | 179.0; 17; 1.11, 2.85; 3.65% | 175.9; 17; 0.96, 1.47; 2.92% |
| | 1963232578 | 178.4; 17; 1.44, 4.29; 4.23% | 173.6; 17; 0.96, 2.19; 3.11% |
| | 2070800521 | 180.5; 17; 1.02, 3.30; 3.24% | 177.3; 17; 1.04, 1.44; 3.19% |
| 512 ranks | 3631703053 | 186.8; 17; 3.67, 4.51; 0.78% | 183.5; 17; 3.50, 5.77; 0.66% |
| | 3247388022 | 186.8; 17; 4.44, 5.92; 0.69% | 184.3; 17; 3.39, 5.70; 0.63% |
| | 616601343 | 185.0; 17; 3.53, 5.90; 0.57% | 184.8; 17; 3.60, 4.71; 0.57% |

In three runs of `idle`, a rank that waited for 2 s used 0.44, 0.47 and 0.44% of a core, against old's 0.26, 0.28 and 0.25. An agent used 0.50, 0.58 and 0.48%, against 0.44, 0.57 and 0.37.

**Small messages between nodes,** in µs. The ping-pong is `pingpong-tcp`, one way. The swap and the halo are the survey's `swap.8` and `halo.waitall.500`, which all ranks do at once.
The script's build left no survey program for the two newer peers, so they have no figure there.

| | new | old | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 |
|---|---|---|---|---|---|---|
| ping-pong of 8 bytes, 2 ranks as 2 nodes | 7.0, 6.7, 9.0 | 8.0, 8.5, 8.6 | 5.9, 11.1, 8.0 | 7.4, 11.7, 9.2 | 9.0, 11.4, 8.3 | 7.4, 11.5, 9.5 |
| 8 as 4 | 8.9, 10.1, 6.7 | 8.5, 7.4, 8.0 | 8.5, 6.7, 7.7 | 10.1, 7.8, 12.8 | 9.5, 8.8, 10.7 | 9.3, 9.5, 8.7 |
| of 8 KiB, 2 as 2 | 11.9, 11.9, 15.5 | 16.4, 14.5, 15.0 | 7.4, 15.2, 11.4 | 8.7, 16.5, 12.0 | 9.0, 17.5, 12.2 | 8.8, 16.6, 13.3 |
| 8 as 4 | 17.8, 20.2, 12.6 | 15.5, 12.3, 13.0 | 12.7, 7.4, 10.0 | 13.1, 9.0, 15.5 | 13.3, 12.5, 15.1 | 12.7, 12.8, 9.9 |
| swap of 8 bytes, 8 as 4 | 20.0, 16.7, 15.5 | 44.2, 45.0, 74.5 | 17.1, 16.4, 17.9 | | 20.0, 17.4, 15.0 | |
| 32 as 4 | 23.2, 23.9, 24.4 | 15.1, 13.8, 16.0 | 18.8, 17.9, 18.2 | | 23.1, 21.0, 18.2 | |
| halo of 500 bytes, 8 as 4 | 63.4, 60.4, 43.5 | 65.5, 62.9, 75.0 | 55.8, 43.8, 74.1 | | 65.5, 65.6, 70.8 | |
| 32 as 4 | 66.7, 69.4, 92.2 | 44.9, 79.3, 80.5 | 44.2, 39.7, 43.2 | | 54.7, 48.4, 39.3 | |

The ping-pongs vary more between runs than between most libraries. **With 32 ranks the swap takes 1.6 times as long as old's,** and 1.3 times as long as MPICH's. The halo takes 1.6 times as long as MPICH's.
Old's slow swap on 8 ranks is unexplained. [Another program](small-exchanges.md#what-is-left) had it at 11.7 µs, so we claim no gain there.

**The 99th percentile of steps,** as medians in µs. In runs of 150 or 200 steps it rests on two or three of them. Where collectors sleep for 10 ms in every 50th step, it is mostly that sleep.

| Case | new | old | best peer | new over old, in each turn | verdict |
|---|---|---|---|---|---|
| `main-32-flood` | 27,880 | 51,539 | 50,705 | 0.45, 0.50, 0.51, 0.54, 0.53 | met |
| `main-32-flood-mixed` | 31,076 | 62,421 | 43,898 | 0.57, 0.54, 0.57, 0.59, 0.37 | met |
| `main-32-defaults` | 10,993 | 11,167 | 10,901 | 0.96, 0.99, 0.98, 0.98, 0.96 | met |
| `main-32-burst` | 12,532 | 12,610 | 15,794 | 1.06, 0.96, 1.02, 0.99, 0.82 | met |
| `main-32-small-halos` | 710 | 734 | 1,059 | 0.76, 0.97, 0.79, 0.84, 0.41 | met |
| `main-32-48k-halos` | 673 | 1,745 | 871 | 0.42, 0.26, 0.55, 0.56, 0.55 | met |
| `main-32-128k-halos` | 1,202 | 1,670 | 1,163 | 1.01, 0.72, 0.68, 0.54, 0.66 | met |
| `main-32-large-halos` | 11,455 | 12,405 | 11,600 | 0.95, 0.92, 0.84, 0.79, 1.03 | met |
| `main-32-busy-defaults` | 10,892 | 11,973 | 15,148 | 0.92, 0.91, 0.77, 0.91, 0.88 | met |
| `main-16-tcp` | 2,790 | 2,938 | 2,811 | 0.83, 0.95, 0.93, 0.97, 0.95 | met |
| `main-512` | 24,685 | 25,771 | 48,154 | 1.31, 0.98, 0.91, 1.03, 1.21 | met |

## Against the first version

[fbaa7b9](baseline.md) ran today's benchmark binary, in three turns after the others, with the same digests. Each cell is the mean step in µs, with the 99th percentile in brackets.

| Case | new | fbaa7b9 | ratio of medians |
|---|---|---|---|
| `main-32-defaults` | 1,133 (11,222), 1,195 (11,231), 1,098 (11,014) | 2,545 (12,163), 2,643 (12,078), 2,384 (11,790) | **2.25** |
| `main-32-small-halos` | 491 (828), 510 (1,039), 474 (938) | 1,722 (3,035), 1,780 (3,374), 1,397 (2,279) | **3.51** |
| `main-32-flood` | 26,045 (54,440), 25,387 (40,244), 21,599 (35,881) | 102,750 (196,006), 79,849 (134,161), 78,673 (110,654) | **3.15** |

Both were slower than in the earlier sitting, whose ratios were 2.04, 2.74 and 3.42.

## The earlier sitting

This is 148cf19c, by the same method, on a calmer host. This file at dc83858b has all its runs.

| Case | against old | best peer | against it | in each turn | target | verdict | its step over the floor's |
|---|---|---|---|---|---|---|---|
| `main-32-flood` | 2.67 | MPICH 4 | **2.11** | 2.00, 1.95, 2.46, 2.10, 2.08 | 2.00 | met | 0.99 |
| `main-32-flood-mixed` | 2.12 | MPICH 4 | **1.64** | 1.73, 1.80, 1.68, 1.49, 1.66 | 1.70 | missed | 1.10 |
| `main-32-defaults` | 1.14 | MPICH 4 | **1.09** | 1.06, 1.11, 1.09, 1.06, 1.09 | 1.10 | missed | 1.08 |
| `main-32-burst` | 1.79 | MPICH 4 | **1.23** | 1.09, 1.31, 1.41, 1.23, 1.31 | 1.35 | missed | 1.27 |
| `main-32-small-halos` | 1.32 | MPICH 4 | **1.39** | 1.22, 1.39, 1.45, 1.27, 1.28 | 1.35 | met | 1.15 |
| `main-32-48k-halos` | 2.07 | MPICH 4 | **1.29** | 1.17, 1.27, 1.07, 1.30, 1.29 | 1.10 | met | 1.08 |
| `main-32-128k-halos` | 1.72 | MPICH 4 | **1.26** | 1.21, 1.21, 1.25, 1.19, 1.37 | 1.10 | met |  |
| `main-32-large-halos` | 1.14 | MPICH 5 | **0.94** | 1.02, 0.96, 0.96, 0.93, 0.83 | 1.10 | missed |  |
| `main-32-busy-defaults` | 2.79 | MPICH 5 | **2.10** | 2.21, 1.70, 1.96, 2.10, 2.23 | 1.00 | met |  |
| `main-16-tcp` | 0.94 | MPICH 4 | **0.90** | 0.89, 0.90, 0.89, 0.91, 0.91 | 1.00 | missed | 1.03 |
| `main-512` | 1.03 | Open MPI 4 | **1.32** | 1.08, 1.13, 1.40, 1.04, 1.32 | 1.50 | missed |  |

Lanes' polling, the rule for spinning and the collectives changed after it. So three turns set it directly against 13b486bd, which lacks only [one repair](real-programs.md#what-each-change-gains) of the final code.
No case lost all three. The host kept the cores waiting for 10 to 26 s in each turn of 55 s, so a change of under a tenth would not show. These are mean steps in µs.

| Case | 13b486bd | 148cf19c | ratio of the median steps |
|---|---|---|---|
| `main-32-flood` | 20,563; 20,756; 20,200 | 21,543; 18,958; 19,860 | 1.04 |
| `main-32-flood-mixed` | 23,633; 22,065; 22,658 | 24,294; 22,946; 23,959 | 0.95 |
| `main-32-defaults` | 1,227; 1,031; 1,085 | 1,655; 1,017; 1,057 | 1.03 |
| `main-32-burst` | 5,302; 4,290; 4,906 | 5,561; 4,350; 4,844 | 1.01 |
| `main-32-small-halos` | 882; 449; 459 | 557; 476; 449 | 0.96 |
| `main-32-48k-halos` | 652; 770; 602 | 614; 905; 555 | 1.06 |
| `main-32-128k-halos` | 925; 814; 878 | 881; 912; 843 | 1.00 |
| `main-32-large-halos` | 7,086; 6,965; 7,295 | 7,118; 7,047; 7,423 | 1.00 |
| `main-32-busy-defaults` | 1,939; 1,962; 1,996 | 1,929; 2,044; 1,905 | 1.02 |
| `main-16-tcp` | 1,066; 969; 953 | 967; 1,011; 1,057 | 0.96 |
| `main-512` | 20,854; 21,240; 20,435 | 21,006; 20,995; 20,369 | 0.99 |

## The search of the peers' settings

The driver tried every setting once on both floods, with 20 steps, before both sittings. Each cell has a step in ms with a core for each rank, and then without binding. The winners are bold.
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

The turns used each winner. MPICH 4, the closest rival, also ran with A and C in both floods. C was its best in both.

The search also tried the script, with single short runs of 148cf19c, and **on the disturbed host it did worse than older code.** The cores waited for 48 s in 33 s.
For 100 steps of the defaults, it took 4,177 µs a step, old 2,855, the floor 3,251, and the peers 12,515 to 19,278. For 20 steps, it and fbaa7b9 took 4,775 and 2,403 with the defaults, 2,352 and 1,359 in the
light job, and 26,617 and 87,650 in the flood. Such runs are mostly start-up and noise, but stolen time [later proved to be a real cost](stolen-time.md).
The overflows' median and longest recoveries were 2.17 and 16.03 ms against old's 1.44 and 1.80 with lanes, and 3.90 and 5.1 to 5.2 for both with 512 ranks.
Later, on a quiet host, 8 bytes took 7.5 µs on 2 ranks and 11.9 on 8, against MPICH 4's 6.9 and 9.1.

## Every run

Each cell is the mean step in µs, with the 99th percentile in brackets. MPICH 4 has settings A, C and E in the flood, and A and C in the mixed flood.
The new code had no recovery in these runs. It resent 271 kB in the last mixed flood, and nothing elsewhere. Old had a recovery in nine of the ten floods.

| Case | seed | new | old | floor | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 | `lane_packets`; `lanes_closed` |
|---|---|---|---|---|---|---|---|---|---|
| `main-32-flood` | 2136134003 | 21,613 (35,648) | 56,963 (79,638) | 22,184 (30,830) | 55,019 (92,365); 48,338 (68,606); 50,989 (81,632) | 64,626 (91,367) | 72,608 (90,140) | 66,164 (84,408) | 1,706,155; 2 |
|  | 1059423630 | 19,830 (28,354) | 43,223 (56,665) | 18,473 (25,922) | 49,589 (73,202); 40,800 (58,353); 41,460 (63,452) | 58,440 (66,286) | 71,928 (93,019) | 68,367 (81,430) | 1,705,746; 2 |
|  | 3428498768 | 18,400 (26,201) | 40,591 (51,014) | 18,403 (24,846) | 39,258 (45,605); 37,996 (46,115); 35,254 (44,912) | 46,378 (60,953) | 45,976 (55,934) | 45,053 (54,148) | 1,707,000; 2 |
|  | 2207239540 | 17,087 (27,880) | 41,343 (51,539) | 17,126 (24,724) | 41,231 (50,872); 39,474 (48,932); 42,853 (52,908) | 49,308 (66,284) | 55,870 (75,546) | 57,475 (66,167) | 1,704,833; 3 |
|  | 3516738230 | 16,107 (24,464) | 39,684 (46,081) | 14,406 (20,942) | 32,836 (41,793); 36,654 (50,705); 110,629 (161,865) | 62,989 (70,559) | 64,434 (76,352) | 63,391 (108,158) | 1,706,692; 4 |
| `main-32-flood-mixed` | 1917067407 | 24,184 (37,124) | 46,730 (65,486) | 21,225 (32,142) | 47,067 (61,420); 39,644 (51,255) | 65,507 (85,976) | 60,995 (71,151) | 67,345 (90,484) | 1,349,651; 1 |
|  | 3735839030 | 25,187 (33,620) | 43,872 (62,421) | 20,360 (25,940) | 37,719 (43,566); 36,709 (44,611) | 60,697 (68,625) | 58,525 (66,967) | 56,586 (68,960) | 1,350,609; 3 |
|  | 2251127168 | 14,844 (26,832) | 37,840 (46,836) | 16,325 (23,533) | 34,001 (43,179); 30,965 (42,022) | 55,635 (92,680) | 52,346 (71,303) | 60,734 (78,690) | 1,349,470; 2 |
|  | 3257345475 | 21,765 (31,076) | 38,699 (52,331) | 17,971 (24,564) | 36,460 (42,226); 36,039 (43,662) | 56,609 (63,426) | 53,093 (62,180) | 51,709 (60,634) | 1,349,987; 2 |
|  | 559021191 | 22,637 (30,316) | 46,340 (81,979) | 17,528 (23,957) | 32,481 (40,140); 33,668 (43,898) | 121,486 (168,994) | 100,350 (125,191) | 62,281 (77,160) | 1,349,301; 5 |
| `main-32-defaults` | 998314213 | 1,522 (11,040) | 2,713 (11,549) | 1,217 (11,610) | 1,383 (11,707) | 1,505 (11,938) | 1,227 (11,287) | 1,652 (11,531) | 153,961; 0 |
|  | 2859698146 | 1,021 (11,000) | 1,198 (11,167) | 960 (10,739) | 1,022 (10,901) | 1,165 (11,163) | 1,155 (10,987) | 1,309 (11,136) | 153,854; 0 |
|  | 3445566352 | 949 (10,863) | 1,064 (11,100) | 870 (10,697) | 1,105 (10,875) | 1,293 (11,071) | 1,214 (11,012) | 1,226 (11,118) | 153,837; 0 |
|  | 509467737 | 939 (10,826) | 1,008 (11,014) | 826 (10,661) | 1,057 (10,851) | 1,217 (10,993) | 1,069 (10,952) | 1,239 (11,101) | 154,002; 0 |
|  | 786683647 | 1,066 (10,993) | 1,168 (11,421) | 926 (10,844) | 1,118 (11,128) | 1,126 (11,031) | 1,169 (11,111) | 1,592 (11,194) | 153,844; 1 |
| `main-32-burst` | 1670287070 | 4,577 (13,351) | 7,970 (12,610) | 3,353 (12,336) | 6,941 (15,794) | 9,110 (18,906) | 8,406 (18,322) | 9,453 (20,323) | 412,435; 2 |
|  | 2361857163 | 5,318 (12,532) | 8,464 (13,026) | 3,463 (12,530) | 7,957 (16,947) | 11,309 (20,959) | 9,627 (19,238) | 11,572 (20,867) | 411,563; 2 |
|  | 857987685 | 4,125 (12,353) | 7,178 (12,157) | 3,366 (12,404) | 4,845 (13,894) | 7,198 (16,738) | 6,341 (15,788) | 6,345 (15,600) | 412,497; 1 |
|  | 1297634140 | 4,198 (12,300) | 6,600 (12,428) | 2,984 (12,268) | 5,063 (13,796) | 8,330 (18,265) | 4,992 (14,540) | 8,362 (17,627) | 412,464; 2 |
|  | 2044487926 | 7,667 (13,796) | 12,427 (16,887) | 4,631 (13,692) | 9,479 (18,637) | 12,468 (20,026) | 9,710 (18,741) | 13,765 (24,303) | 410,778; 3 |
| `main-32-small-halos` | 540760588 | 632 (3,314) | 1,039 (4,344) | 347 (667) | 581 (2,644) | 732 (1,614) | 773 (3,098) | 760 (1,556) | 460,398; 1 |
|  | 1883902536 | 430 (710) | 492 (734) | 350 (516) | 571 (858) | 733 (1,202) | 540 (1,059) | 578 (758) | 460,099; 3 |
|  | 617994769 | 360 (483) | 480 (615) | 311 (415) | 422 (544) | 615 (745) | 479 (608) | 561 (746) | 459,837; 2 |
|  | 164155258 | 335 (454) | 415 (543) | 298 (390) | 475 (597) | 527 (650) | 450 (558) | 566 (717) | 459,824; 0 |
|  | 2803476792 | 474 (829) | 883 (2,016) | 385 (635) | 1,131 (3,030) | 1,099 (2,073) | 749 (1,405) | 796 (1,364) | 460,132; 2 |
| `main-32-48k-halos` | 2253184173 | 630 (1,541) | 1,327 (3,654) | 1,004 (7,212) | 899 (4,151) | 975 (3,763) | 956 (4,002) | 3,648 (23,777) | 264,568; 0 |
|  | 3943504738 | 483 (607) | 1,168 (2,341) | 487 (721) | 524 (643) | 695 (1,223) | 695 (885) | 875 (1,083) | 264,784; 1 |
|  | 3844533656 | 504 (673) | 974 (1,228) | 424 (539) | 705 (4,683) | 774 (999) | 671 (768) | 826 (1,025) | 264,687; 0 |
|  | 2482719879 | 510 (640) | 866 (1,143) | 412 (475) | 495 (593) | 603 (731) | 568 (680) | 618 (742) | 264,646; 0 |
|  | 796805812 | 615 (967) | 1,126 (1,745) | 501 (701) | 702 (1,163) | 923 (1,958) | 673 (871) | 743 (1,106) | 264,960; 0 |
| `main-32-128k-halos` | 633550129 | 1,321 (5,365) | 1,832 (5,304) | not run | 1,167 (4,513) | 1,449 (5,252) | 1,306 (4,868) | 1,530 (5,615) | 135,914; 0 |
|  | 1731785518 | 768 (1,202) | 1,216 (1,670) | not run | 914 (1,158) | 1,006 (1,439) | 989 (2,089) | 1,356 (2,222) | 136,059; 0 |
|  | 696808346 | 810 (1,081) | 1,249 (1,586) | not run | 960 (1,163) | 1,029 (1,453) | 989 (1,101) | 1,136 (1,446) | 136,072; 1 |
|  | 282576153 | 611 (794) | 1,189 (1,467) | not run | 803 (1,001) | 946 (1,357) | 890 (1,005) | 1,037 (1,388) | 136,258; 0 |
|  | 3189965301 | 1,053 (1,752) | 1,591 (2,646) | not run | 1,120 (2,140) | 938 (1,660) | 1,160 (1,749) | 1,581 (2,640) | 135,885; 2 |
| `main-32-large-halos` | 495895141 | 11,402 (16,554) | 12,721 (17,353) | not run | 11,837 (22,582) | 9,435 (17,313) | 6,799 (12,126) | 10,096 (14,948) | 44,460; 1 |
|  | 649730648 | 8,027 (11,455) | 8,958 (12,405) | not run | 10,720 (14,554) | 8,601 (11,377) | 8,166 (11,831) | 10,199 (14,494) | 44,617; 0 |
|  | 1062801753 | 6,516 (7,912) | 6,508 (9,399) | not run | 7,845 (8,995) | 6,254 (7,282) | 5,825 (6,849) | 7,746 (8,867) | 44,467; 0 |
|  | 2124154329 | 6,352 (7,401) | 6,665 (9,347) | not run | 9,212 (10,655) | 5,880 (6,783) | 6,337 (8,286) | 7,860 (9,338) | 44,591; 1 |
|  | 3905736680 | 11,156 (15,490) | 10,812 (15,018) | not run | 10,102 (13,455) | 9,206 (11,696) | 8,586 (11,600) | 11,199 (18,217) | 44,487; 1 |
| `main-32-busy-defaults` | 2120953699 | 1,912 (11,063) | 5,073 (11,973) | timed out | 4,170 (23,961) | 3,823 (15,392) | timed out | timed out | 153,983; 0 |
|  | 1289947101 | 1,777 (10,808) | 4,548 (11,930) | timed out | 3,618 (20,019) | 3,125 (15,923) | timed out | timed out | 153,922; 2 |
|  | 1888165075 | 1,750 (10,892) | 5,028 (14,147) | timed out | 3,780 (19,967) | 3,051 (13,027) | timed out | timed out | 154,000; 0 |
|  | 490970917 | 1,730 (10,820) | 4,756 (11,943) | timed out | 4,043 (23,978) | 3,307 (14,958) | timed out | timed out | 154,041; 3 |
|  | 3630513642 | 2,244 (10,926) | 5,312 (12,351) | timed out | 3,812 (19,998) | 3,785 (15,148) | timed out | timed out | 154,126; 2 |
| `main-16-tcp` | 524097900 | 1,150 (2,951) | 1,582 (3,572) | 1,053 (3,074) | 865 (2,911) | 912 (2,964) | 1,025 (2,962) | 871 (2,928) | 418,248; 3 |
|  | 2685508808 | 864 (2,759) | 814 (2,907) | 845 (2,934) | 805 (2,768) | 821 (2,796) | 807 (2,804) | 815 (2,787) | 418,268; 3 |
|  | 4040506747 | 862 (2,744) | 860 (2,945) | 873 (2,939) | 823 (2,785) | 833 (2,798) | 812 (2,811) | 821 (2,804) | 418,238; 1 |
|  | 404550493 | 896 (2,790) | 841 (2,881) | 887 (2,936) | 784 (2,780) | 800 (2,784) | 793 (2,811) | 784 (2,789) | 418,155; 1 |
|  | 3332640543 | 962 (2,799) | 910 (2,938) | 1,205 (3,420) | 1,128 (3,391) | 1,191 (3,496) | 1,221 (3,444) | 1,230 (3,510) | 418,091; 0 |
| `main-512` | 2686885021 | 28,923 (39,038) | 24,715 (29,884) | not run | not run | not run | 29,799 (40,346) | 26,123 (51,990) | 0; 0 |
|  | 3170684453 | 19,078 (23,226) | 19,773 (23,727) | not run | not run | not run | 23,885 (52,900) | 30,608 (92,865) | 0; 0 |
|  | 3323624872 | 19,674 (23,496) | 20,106 (25,771) | not run | not run | not run | 25,988 (55,019) | 25,333 (41,520) | 0; 0 |
|  | 2357859946 | 19,884 (24,685) | 19,293 (23,994) | not run | not run | not run | 23,127 (39,013) | 26,224 (45,937) | 0; 0 |
|  | 761610947 | 26,871 (50,054) | 25,926 (41,492) | not run | not run | not run | 30,981 (48,154) | 40,173 (45,865) | 0; 0 |
