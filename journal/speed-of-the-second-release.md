# The speed of the second release

The aim was twice the best peer's speed on the flood, and a lead in every other case. This entry measures the final code, 148cf19c ("new"), against the first
release (bd9037a, "old"), four peers, `bench/floor` and the first version (fbaa7b9). It was measured by a model that wrote none of the code.

**The flood runs at 2.11 times the best peer's speed, level with the floor. Five of the eleven cases meet their targets.** Two cases are slower than the best peer,
and one of those is slower than old. Recoveries are longer than old's.

## Method

A virtual machine with 32 cores of an AMD EPYC and 128 GiB ran nothing else, and played all nodes on loopback. In a *turn* each library runs each case once, on the same new seed, as in

```
bench/driver/compare.py --baseline OLD/build --libraries sluice,floor,mpich,mpich5,openmpi,openmpi5 --quick --brief CASE
```

A throw-away script called the driver's `measure()` in that way, so that it could choose the peers' settings for the floods. There were five turns of about 280 s, and no run is left out.
Sluice had its default settings. The program checks every answer, and all digests agreed. The host kept the cores waiting for 21 s in all in the first turn, which is slower for most libraries, and for under 2 s in each of the others.

**The rule was fixed before the run:** the best peer's median step over Sluice's median step. Each setting of a peer counts as a peer of its own. A turn's ratio is against the fastest peer of that turn.

- The peers are MPICH 4.0.2 and 5.0.2, and Open MPI 4.1.4 and 5.0.11. Outside the floods each has the one setting that earlier searches favoured, so a peer may have a better one there.
- MPICH 5 hangs in wildcard receives across nodes, so its collectors receive by rank. MPICH spins, and so was not run with 512 ranks.
- Neither Open MPI nor the floor finished the busy case within 12 s. The floor cannot run halos of over 64 KiB, or more ranks than cores.

## The targets

Above 1, Sluice is faster, except in the last column.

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

- **The flood's lead has little slack.** One turn is under 2, and [the previous sitting](flood.md#where-it-stands) had 2.04. Sluice's step ranged from 13.8 to 20.4 ms, and was 17.5 to 19.5 in three later runs with no peer beside them.
  The floor is a program too, and varies as much, so 0.99 means level.
- **The light job (`small-halos`) is met only by the rule.** Three of its five turns are under the target, their median is 1.28, and the previous sitting had 1.22. The median of the turns changes no other verdict.
- The defaults miss by less than the turns differ. The previous sitting had 1.11.
- With 512 ranks the two Open MPIs vary from 20 to 30 ms, and the median of the turns' ratios is only 1.13.
- With 16 nodes the floor itself reaches only 0.93 of MPICH's speed, so this target needs more than a cheaper protocol.
- The bursts and the light job are more than a tenth from the floor, and the mixed flood is a tenth from it. [The flood's entry](flood.md#what-stops-the-rest) says what stops the first two, and [that on halos](halos.md#the-roofline) what stops 1 MiB.

These targets were not measured again here:

| Target | Figure | Verdict |
|---|---|---|
| 1.25 on real machines of 8 cores | [1.07 on 48](third-thousand.md#the-main-job-on-48-machines-of-8-cores), with the same code | missed |
| the same with 0.1% loss | 5.1 | met |
| going round 4,096 senders takes at most twice as long as sender by sender | [1.5 times](fetching-ahead.md), with earlier code | met then |

That a computing rank serves its peers, and that lanes survive faults, is for the tests and [the check of the promises](promises-checked.md) to show.

## The costs

| Aim | new | old | Verdict |
|---|---|---|---|
| recoveries no longer than old's: the median in ms, with lanes | 1.46 | 0.84 | **missed** |
| the longest of those | 15.5 | 1.65 | **missed** |
| the median with 512 ranks, which have no lanes | 3.33 | 3.04 | missed |
| the longest of those | 4.38 | 4.36 | level |
| at most 5% of bytes resent: with lanes; with 512 ranks | 2.7%; 0.6% | 3.2%; 0.6% | met |
| a waiting rank uses under 1% of a core | 0.43% | 0.23% | met |
| the slowest 1% of steps are no longer than old's | | | met in nine cases; two miss by 0.3 and 1% |

Each run with lanes had a recovery of 5 to 16 ms, and so did a trial before them. We did not find its cause. Closing the collector's lanes [adds about 0.5 ms](small-messages-on-lanes.md#what-is-left), which explains only the median.
The new code had fewer recoveries there, but its step was still 3.5% longer.

A later look at the same case, on an idle machine, narrowed it down. The guess was the agent's tick, which had gone from 1 to 5 ms. That was wrong: before that change (b01dc834) 20 of 119 recoveries took
over 4 ms, and after it 13 of 73. With `--lanes off`, none of 136 took over 1.8 ms. All 33 slow ones spent the time in the drain, and fenced nothing. In 30 of them the report names no stall of over 1.3 ms,
so they wait for something that it does not time. The next step is to trace what a closing lane waits for in such a drain.

The case with lanes is the flood with `--steps 15 --warmup 2 --late-every 1 --late-ms 150`, and the other is the driver's `overflow`. Each cell has the step in ms, the number of recoveries, their median and longest in ms,
and `bytes_resent` over `bytes_delivered`.

| | seed | new | old |
|---|---|---|---|
| with lanes | 2248734631 | 174.3; 10; 1.25, 14.97; 2.66% | 167.7; 17; 0.84, 1.51; 3.19% |
| | 580191605 | 174.8; 13; 1.66, 15.54; 2.66% | 168.4; 17; 0.83, 1.39; 3.36% |
| | 3552777298 | 172.2; 7; 1.46, 5.35; 2.26% | 169.0; 17; 0.90, 1.65; 3.23% |
| 512 ranks | 2253883701 | 176.3; 17; 3.17, 4.38; 0.58% | 178.2; 17; 2.89, 4.36; 0.77% |
| | 4029326582 | 175.6; 17; 3.36, 3.76; 0.57% | 175.9; 17; 3.04, 4.09; 0.63% |
| | 2871970372 | 176.8; 17; 3.33, 3.79; 0.70% | 178.2; 17; 3.07, 3.81; 0.60% |

In three runs of `idle`, a rank that waited for 2 s used 0.43, 0.43 and 0.44% of a core, against old's 0.23, 0.23 and 0.24. An agent used 0.44, 0.41 and 0.49%, against 0.30, 0.34 and 0.30.

**A ping-pong between nodes** is `pingpong-tcp`, in µs one way. With 8 bytes Sluice has 0.88 of the best peer's speed on 2 ranks, and 0.77 on 8.

| | new | old | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 |
|---|---|---|---|---|---|---|
| 8 bytes, 2 ranks as 2 nodes | 9.0, 8.9, 7.5 | 8.5, 8.4, 7.5 | 7.8, 7.9, 7.6 | 9.4, 9.3, 9.3 | 8.5, 8.9, 8.6 | 9.5, 9.3, 9.1 |
| 8 as 4 | 10.9, 11.1, 10.7 | 8.5, 8.4, 7.0 | 8.8, 6.7, 8.4 | 9.4, 9.1, 9.4 | 8.6, 9.0, 7.0 | 9.3, 9.1, 8.1 |
| 8 KiB, 2 as 2 | 15.3, 15.3, 12.0 | 14.3, 14.2, 13.8 | 10.9, 11.0, 10.7 | 13.1, 12.6, 11.9 | 12.5, 12.6, 12.0 | 12.6, 12.3, 12.2 |
| 8 as 4 | 15.9, 15.9, 15.8 | 14.0, 14.1, 11.0 | 11.1, 7.2, 10.8 | 12.2, 11.9, 12.1 | 12.6, 14.1, 9.2 | 12.5, 12.6, 10.9 |

**The 99th percentile of steps,** as medians in µs. In runs of 150 or 200 steps it rests on two or three of them. Where collectors sleep for 10 ms in every 50th step, it is mostly that sleep.

| Case | new | old | best peer | new over old, in each turn | verdict |
|---|---|---|---|---|---|
| `main-32-flood` | 27,473 | 48,681 | 41,458 | 0.45, 0.70, 0.47, 0.56, 0.55 | met |
| `main-32-flood-mixed` | 28,707 | 48,003 | 39,609 | 0.54, 0.58, 0.77, 0.60, 0.52 | met |
| `main-32-defaults` | 10,852 | 10,996 | 10,840 | 0.98, 0.98, 0.99, 0.98, 0.99 | met |
| `main-32-burst` | 12,248 | 12,215 | 13,741 | 0.98, 1.00, 1.00, 1.02, 1.02 | missed |
| `main-32-small-halos` | 495 | 576 | 613 | 0.78, 0.84, 1.03, 0.87, 0.67 | met |
| `main-32-48k-halos` | 666 | 1,260 | 724 | 0.62, 0.56, 0.56, 0.53, 0.49 | met |
| `main-32-128k-halos` | 890 | 1,675 | 1,060 | 0.49, 0.67, 0.53, 0.79, 0.52 | met |
| `main-32-large-halos` | 6,629 | 8,621 | 6,412 | 0.99, 0.76, 0.68, 0.79, 0.87 | met |
| `main-32-busy-defaults` | 10,819 | 12,000 | 15,840 | 0.91, 0.91, 0.90, 0.79, 0.91 | met |
| `main-16-tcp` | 2,755 | 2,920 | 2,794 | 0.95, 0.95, 0.94, 0.95, 0.94 | met |
| `main-512` | 23,066 | 22,829 | 34,212 | 0.93, 0.99, 1.00, 1.01, 1.01 | missed |

## Against the first version

[fbaa7b9](baseline.md) ran today's benchmark binary, in three turns after the others, with the same digests. Each cell is the mean step in µs, with the 99th percentile in brackets.

| Case | new | fbaa7b9 | ratio of medians |
|---|---|---|---|
| `main-32-defaults` | 909 (10,803), 1,004 (10,869), 1,008 (10,839) | 2,051 (11,439), 2,029 (11,572), 2,096 (11,585) | **2.04** |
| `main-32-small-halos` | 415 (528), 415 (601), 365 (539) | 1,117 (1,505), 1,137 (1,512), 1,150 (1,528) | **2.74** |
| `main-32-flood` | 19,124 (34,618), 17,501 (27,255), 19,525 (32,979) | 65,345 (82,837), 65,272 (93,616), 65,734 (91,413) | **3.42** |

## The search of the peers' settings

The driver tried every setting once on both floods, with 20 steps, in an earlier sitting. Each cell has a step in ms with a core for each rank, and then without binding. The winners are bold.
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

The turns used each winner. MPICH 4, the closest rival, also ran with A and C in both floods. A stayed its best in the flood. In the mixed flood C was 2% faster, which takes our ratio from 1.68 to 1.64.

That sitting also tried the script, with single short runs of the same code, and **on the disturbed host the new code did worse than older code.** The cores waited for 48 s in 33 s.
For 100 steps of the defaults, new took 4,177 µs a step, old 2,855, the floor 3,251, and the peers 12,515 to 19,278. For 20 steps, new against fbaa7b9 took 4,775 and 2,403 with the defaults, 2,352 and 1,359 in the
light job, and 26,617 and 87,650 in the flood. Such runs are mostly start-up and noise, but nobody has checked whether spinning ranks suffer more when a hypervisor takes their cores.
The overflows' median and longest recoveries were 2.17 and 16.03 ms against old's 1.44 and 1.80 with lanes, and 3.90 and 5.1 to 5.2 for both with 512 ranks.
Later, on a quiet host, 8 bytes took 7.5 µs on 2 ranks and 11.9 on 8, against MPICH 4's 6.9 and 9.1.

## Every run

Each cell is the mean step in µs, with the 99th percentile in brackets. MPICH 4 has settings A, C and E in the flood, and A and C in the mixed flood.
The new code had no recovery in these runs, and resent nothing. Old had one in every run of both floods.

| Case | seed | new | old | floor | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 | `lane_packets`; `lanes_closed` |
|---|---|---|---|---|---|---|---|---|---|
| `main-32-flood` | 2599197405 | 20,363 (28,526) | 46,961 (63,702) | 18,850 (26,940) | 40,731 (53,011); 44,297 (57,618); 43,271 (56,402) | 57,859 (69,275) | 62,543 (71,967) | 61,883 (71,994) | 1,706,946; 3 |
|  | 4018251426 | 17,728 (33,607) | 42,789 (47,730) | 17,292 (24,428) | 34,543 (43,297); 39,981 (47,792); 36,178 (49,687) | 46,635 (54,387) | 47,824 (63,081) | 46,506 (56,081) | 1,706,721; 4 |
|  | 540015290 | 13,847 (22,650) | 43,181 (48,681) | 16,281 (23,820) | 34,055 (41,458); 35,071 (41,062); 38,244 (45,639) | 45,580 (52,338) | 59,028 (76,457) | 52,114 (135,740) | 1,706,930; 3 |
|  | 2750967758 | 16,153 (26,637) | 43,752 (47,795) | 15,078 (22,020) | 33,988 (39,711); 37,294 (46,100); 36,185 (48,082) | 45,976 (53,353) | 45,672 (54,745) | 58,482 (68,874) | 1,708,355; 1 |
|  | 1433315624 | 16,134 (27,473) | 39,943 (50,308) | 16,071 (22,856) | 33,553 (41,410); 34,163 (39,310); 38,168 (45,911) | 54,395 (59,818) | 55,968 (66,636) | 53,834 (63,519) | 1,707,297; 2 |
| `main-32-flood-mixed` | 1184007113 | 22,394 (31,447) | 41,510 (58,445) | 20,181 (33,653) | 40,911 (55,363); 38,737 (48,541) | 60,431 (68,066) | 54,009 (64,289) | 58,190 (66,003) | 1,350,841; 3 |
|  | 1630487926 | 16,776 (25,811) | 35,107 (44,333) | 16,114 (22,663) | 33,610 (42,352); 30,261 (37,763) | 48,828 (61,931) | 47,691 (57,684) | 59,308 (67,978) | 1,350,889; 0 |
|  | 2502539784 | 18,900 (33,985) | 37,464 (44,018) | 14,281 (21,972) | 31,812 (38,088); 32,913 (41,865) | 51,042 (57,917) | 47,916 (60,043) | 53,139 (62,157) | 1,350,518; 3 |
|  | 3857228800 | 20,498 (28,707) | 40,089 (48,003) | 17,255 (23,475) | 31,133 (38,276); 30,451 (39,609) | 50,394 (64,008) | 44,399 (54,057) | 60,247 (68,576) | 1,350,476; 4 |
|  | 729328614 | 18,748 (26,987) | 40,607 (51,535) | 17,128 (24,927) | 31,526 (37,879); 31,073 (39,134) | 50,489 (61,775) | 53,144 (64,714) | 62,289 (71,614) | 1,348,857; 2 |
| `main-32-defaults` | 1677076618 | 998 (10,869) | 1,043 (11,123) | 895 (10,718) | 1,057 (10,827) | 1,208 (10,972) | 1,132 (10,996) | 1,252 (11,037) | 153,564; 0 |
|  | 1549142936 | 923 (10,808) | 1,045 (10,983) | 851 (10,666) | 1,024 (10,844) | 1,172 (10,976) | 1,033 (10,887) | 1,107 (10,907) | 153,691; 1 |
|  | 1029647336 | 908 (10,852) | 1,048 (10,996) | 841 (10,671) | 992 (10,840) | 1,091 (10,902) | 1,104 (11,000) | 1,251 (11,123) | 153,625; 0 |
|  | 1501056653 | 916 (10,821) | 1,043 (11,006) | 848 (10,650) | 970 (10,775) | 1,100 (10,942) | 1,142 (11,015) | 1,127 (11,021) | 153,307; 0 |
|  | 40077472 | 915 (10,875) | 1,022 (10,991) | 844 (10,673) | 1,001 (10,851) | 1,146 (10,997) | 1,113 (10,914) | 1,201 (11,095) | 153,678; 0 |
| `main-32-burst` | 2708928171 | 4,192 (12,050) | 7,601 (12,328) | 3,052 (12,189) | 4,563 (13,510) | 8,974 (18,069) | 6,673 (16,021) | 8,514 (18,577) | 411,807; 1 |
|  | 4163707269 | 3,558 (12,248) | 6,742 (12,215) | 2,817 (12,006) | 4,675 (13,741) | 8,706 (17,797) | 6,264 (15,354) | 7,724 (16,370) | 411,991; 0 |
|  | 783911695 | 3,705 (12,079) | 6,889 (12,114) | 2,867 (12,073) | 5,226 (14,297) | 6,837 (16,042) | 5,206 (14,654) | 7,631 (16,932) | 404,251; 5 |
|  | 492831871 | 3,852 (12,371) | 6,911 (12,176) | 3,338 (12,364) | 4,730 (13,737) | 6,949 (16,408) | 6,045 (15,332) | 7,452 (16,812) | 411,905; 2 |
|  | 3914360005 | 4,162 (12,447) | 6,669 (12,227) | 3,040 (12,210) | 5,495 (14,135) | 8,870 (18,582) | 5,436 (15,192) | 8,011 (17,398) | 412,039; 1 |
| `main-32-small-halos` | 1617887 | 401 (545) | 500 (700) | 350 (541) | 489 (613) | 533 (963) | 579 (831) | 692 (826) | 459,411; 0 |
|  | 2054576534 | 349 (484) | 465 (576) | 293 (371) | 506 (582) | 545 (770) | 486 (583) | 566 (779) | 460,166; 1 |
|  | 1021190652 | 365 (567) | 440 (551) | 308 (414) | 531 (643) | 683 (941) | 583 (705) | 564 (783) | 459,880; 0 |
|  | 2725009008 | 349 (495) | 454 (569) | 305 (408) | 442 (537) | 547 (745) | 567 (652) | 688 (815) | 459,687; 1 |
|  | 1027718680 | 353 (473) | 567 (708) | 324 (416) | 451 (633) | 557 (780) | 502 (650) | 648 (795) | 459,726; 0 |
| `main-32-48k-halos` | 1765907575 | 538 (916) | 1,113 (1,478) | 456 (618) | 630 (1,028) | 757 (1,320) | 711 (864) | 805 (1,047) | 264,427; 0 |
|  | 3368504632 | 487 (666) | 973 (1,191) | 427 (521) | 638 (725) | 662 (871) | 619 (852) | 679 (815) | 264,623; 0 |
|  | 1890462355 | 451 (701) | 1,032 (1,260) | 411 (536) | 483 (606) | 605 (732) | 681 (784) | 781 (870) | 264,460; 0 |
|  | 1665595189 | 450 (618) | 890 (1,160) | 463 (902) | 584 (697) | 724 (844) | 678 (764) | 765 (854) | 264,347; 0 |
|  | 2403931478 | 469 (643) | 878 (1,299) | 433 (514) | 604 (724) | 758 (1,099) | 684 (796) | 759 (976) | 264,199; 1 |
| `main-32-128k-halos` | 816066053 | 738 (890) | 1,201 (1,809) | not run | 895 (1,186) | 995 (1,666) | 948 (1,278) | 1,126 (2,011) | 135,381; 1 |
|  | 3609348995 | 727 (1,219) | 1,201 (1,823) | not run | 878 (1,160) | 929 (1,414) | 890 (1,866) | 985 (1,220) | 135,542; 0 |
|  | 1391802570 | 660 (821) | 1,188 (1,538) | not run | 826 (983) | 1,031 (1,731) | 825 (981) | 924 (1,414) | 135,489; 0 |
|  | 1211818877 | 699 (1,165) | 1,240 (1,483) | not run | 830 (978) | 925 (1,412) | 893 (1,065) | 1,010 (1,131) | 134,437; 3 |
|  | 3651285184 | 677 (874) | 1,242 (1,675) | not run | 930 (1,060) | 1,000 (1,567) | 980 (1,131) | 1,149 (1,323) | 135,304; 0 |
| `main-32-large-halos` | 2248969190 | 6,016 (8,559) | 6,764 (8,621) | not run | 8,169 (9,319) | 6,158 (7,809) | 6,269 (8,106) | 8,342 (10,318) | 44,190; 0 |
|  | 665976550 | 5,140 (5,746) | 6,190 (7,520) | not run | 7,325 (7,891) | 5,448 (6,364) | 4,959 (6,329) | 7,145 (8,605) | 44,177; 0 |
|  | 3494059157 | 5,466 (6,165) | 5,765 (9,102) | not run | 7,433 (8,182) | 5,289 (6,113) | 5,273 (5,966) | 7,637 (8,120) | 44,229; 0 |
|  | 4138337986 | 5,789 (6,629) | 6,577 (8,353) | not run | 7,804 (8,386) | 5,401 (6,412) | 5,477 (6,294) | 7,593 (8,334) | 44,194; 0 |
|  | 987214061 | 6,788 (7,814) | 7,547 (9,004) | not run | 8,976 (9,564) | 6,043 (6,736) | 5,650 (6,019) | 7,830 (8,402) | 44,050; 0 |
| `main-32-busy-defaults` | 2556047099 | 1,835 (10,931) | 5,024 (12,000) | timed out | 4,164 (23,949) | 4,057 (16,031) | timed out | timed out | 153,683; 1 |
|  | 2890943169 | 1,720 (10,794) | 4,452 (11,879) | timed out | 4,160 (23,929) | 2,921 (14,128) | timed out | timed out | 153,600; 0 |
|  | 1122790863 | 1,652 (10,819) | 4,616 (12,023) | timed out | 4,198 (24,007) | 3,233 (14,541) | timed out | timed out | 153,632; 0 |
|  | 1444905201 | 1,676 (10,760) | 4,669 (13,636) | timed out | 3,843 (23,968) | 3,512 (15,840) | timed out | timed out | 153,645; 0 |
|  | 3849745546 | 1,667 (10,865) | 4,690 (11,993) | timed out | 4,311 (23,981) | 3,720 (15,985) | timed out | timed out | 153,521; 1 |
| `main-16-tcp` | 4250346887 | 953 (2,794) | 876 (2,939) | 960 (2,931) | 890 (2,831) | 903 (2,855) | 860 (2,889) | 851 (2,805) | 359,430; 2 |
|  | 583390740 | 877 (2,755) | 806 (2,887) | 844 (2,929) | 788 (2,795) | 806 (2,784) | 802 (2,812) | 808 (2,820) | 359,426; 1 |
|  | 4104574014 | 864 (2,780) | 816 (2,943) | 843 (2,920) | 766 (2,777) | 815 (2,788) | 811 (2,791) | 786 (2,780) | 359,447; 0 |
|  | 1031692882 | 884 (2,749) | 826 (2,904) | 886 (2,932) | 802 (2,794) | 821 (2,803) | 810 (2,795) | 818 (2,806) | 359,881; 0 |
|  | 1465058600 | 868 (2,742) | 843 (2,920) | 848 (2,936) | 786 (2,760) | 804 (2,752) | 790 (2,786) | 796 (2,797) | 359,444; 0 |
| `main-512` | 3852140049 | 19,683 (24,173) | 20,333 (25,961) | not run | not run | not run | 25,106 (36,362) | 21,330 (28,089) | 0; 0 |
|  | 732035043 | 18,547 (22,572) | 19,155 (22,755) | not run | not run | not run | 20,880 (27,366) | 27,395 (36,638) | 0; 0 |
|  | 376158016 | 19,006 (22,643) | 19,486 (22,546) | not run | not run | not run | 28,416 (38,224) | 26,682 (37,740) | 0; 0 |
|  | 2247601457 | 19,042 (23,074) | 19,718 (22,846) | not run | not run | not run | 28,360 (32,299) | 19,881 (27,253) | 0; 0 |
|  | 2011884446 | 19,127 (23,066) | 19,686 (22,829) | not run | not run | not run | 25,173 (34,212) | 30,016 (35,706) | 0; 0 |
