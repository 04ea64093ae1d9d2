# The main job with lanes and pushes

The aim was twice the best peer's speed on the flood, and a lead in every other case. [Lanes](lanes.md), [pushes](pushes.md) and
[the collector's credit](collector-intake.md) each have their own trials. This entry measures them together, at bce9bdbb, against the
release (bd9037a, "old") and four peers. **Two of eleven targets are met.** Ten cases are level with old or faster, and one is slower.

This was before anyone had profiled the flood. [The next entry](flood.md) does, and its figures replace these for the floods, the bursts, the
defaults and the small halos.

## Method

An idle virtual machine with 32 cores of an AMD EPYC and 128 GiB played all nodes, on loopback. Each case ran as

```
bench/driver/compare.py --baseline OLD/build --quick --brief --timeout SECONDS CASE
```

and the whole list ran three times. In such a *turn* each library runs once, on the same new seed. Sluice had its default settings.
The program checks every answer, and the libraries' digests agreed in every turn. No run is left out. In all, the host kept the cores waiting
for 20, 6 and 3 s in the three turns, each of about 260 s. The first turn is slower for most libraries.

- The peers are MPICH 4.0.2 and 5.0.2, and Open MPI 4.1.4 and 5.0.11. With `--quick`, each has the one setting that earlier searches favoured,
  and a core for each rank where there are enough. The settings were not searched again for each case, so a peer may have a better one in some rows.
- MPICH 5 hangs in wildcard receives across nodes, so its collectors receive by rank.
- Neither Open MPI finished the busy case within 12 s, in any turn. Sluice's steps there take 1.9 s in all.
- MPICH spins, and so was not run with 512 ranks.

## The targets

Above 1, Sluice is faster. The verdict uses the driver's rule, the ratio of medians. A turn's ratio is against the best peer of that turn.

| Case | against old | best peer | against it | in each turn | target | verdict |
|---|---|---|---|---|---|---|
| `main-32-flood` | 2.14 | MPICH 4 | **1.86** | 2.00, 1.92, 1.79 | 2.0 | missed |
| `main-32-flood-mixed` | 1.68 | MPICH 4 | **1.41** | 1.39, 1.74, 1.26 | 1.7 | missed |
| `main-32-defaults` | 1.06 | MPICH 4 | **1.08** | 1.09, 1.12, 1.05 | 1.1 | missed |
| `main-32-burst` | 1.80 | MPICH 4 | **1.28** | 1.17, 1.26, 1.28 | 1.35 | missed |
| `main-32-small-halos` | 1.33 | MPICH 4 | **1.59** | 1.36, 1.66, 1.30 | 1.35 | met |
| `main-32-48k-halos` | 2.20 | MPICH 4 | **1.09** | 1.07, 1.05, 1.11 | 1.1 | missed |
| `main-32-128k-halos` | 1.47 | MPICH 4 | **1.02** | 1.00, 1.07, 0.91 | 1.1 | missed |
| `main-32-large-halos` | 1.13 | Open MPI 4 | **0.95** | 0.87, 0.94, 0.99 | 1.1 | missed |
| `main-32-busy-defaults` | 2.67 | MPICH 5 | **1.68** | 1.68, 1.70, 1.69 | 1.0 | met |
| `main-16-tcp` | 0.81 | MPICH 4 | **0.80** | 0.79, 0.80, 0.82 | 1.0 | missed |
| `main-512` | 1.02 | Open MPI 4 | **1.30** | 1.47, 1.34, 1.23 | 1.5 | missed |

- **16 ranks as 16 nodes got slower:** 1,037 µs a step against old's 844, and slower in every turn. Lanes carry that traffic, and a node of one rank
  has nobody to share them with. The slower ping-pong of [lanes](lanes.md#results) is the likely cause, but no run here isolates it. Start there, with `--lanes off`.
- **The light job's 1.59 flatters it.** The two medians come from different turns. The median of the turns' ratios is 1.36, and one turn is under the target.
  That other rule changes no verdict.
- The mixed flood is below the 1.53 to 1.66 of the shorter runs in the lanes' entry, in two turns of three.
- With 512 ranks no lane opened, since ranks outnumber cores, and the speed is old's.
- The defaults and the halos of 48 KiB miss by less than the turns differ.

## The slowest 1% of steps

The aim was a 99th percentile no longer than old's. These are medians in µs, and below 1 is better. The two misses are by 1 and 2%, which is
less than the turns differ. In runs of 150 or 200 steps, as in the floods, the bursts and the 512 ranks, this figure rests on two or three steps.

| Case | new | old | new over old, in each turn | verdict |
|---|---|---|---|---|
| `main-32-flood` | 30,142 | 57,023 | 0.50, 0.53, 0.54 | met |
| `main-32-flood-mixed` | 29,724 | 56,639 | 0.55, 0.52, 0.59 | met |
| `main-32-defaults` | 10,896 | 11,132 | 0.96, 0.98, 0.98 | met |
| `main-32-burst` | 12,521 | 12,355 | 1.03, 1.01, 0.99 | missed |
| `main-32-small-halos` | 543 | 975 | 1.39, 0.54, 0.83 | met |
| `main-32-48k-halos` | 777 | 1,528 | 1.03, 0.51, 0.48 | met |
| `main-32-128k-halos` | 1,620 | 1,720 | 0.96, 0.84, 0.61 | met |
| `main-32-large-halos` | 8,574 | 10,154 | 0.89, 0.90, 0.73 | met |
| `main-32-busy-defaults` | 10,889 | 12,149 | 0.91, 0.88, 0.90 | met |
| `main-16-tcp` | 2,796 | 2,926 | 0.98, 0.96, 0.96 | met |
| `main-512` | 25,637 | 25,144 | 0.96, 1.03, 1.06 | missed |

Old had one recovery in every run of both floods. The new code had none in the flood, and one in each of the mixed flood's first two turns.
The length of recoveries, resent bytes, the floor and real networks were not measured here.

## Every run

Each cell is the mean step in µs, with the 99th percentile in brackets.

| Case | seed | new | old | MPICH 4 | MPICH 5 | Open MPI 4 | Open MPI 5 | `lane_packets`; `lanes_closed` |
|---|---|---|---|---|---|---|---|---|
| `main-32-flood` | 2453515110 | 21,018 (30,142) | 49,297 (59,835) | 41,965 (54,423) | 58,298 (67,524) | 65,246 (79,701) | 59,286 (68,148) | 1,706,095; 3 |
|  | 4220389627 | 19,736 (30,320) | 45,035 (57,023) | 37,796 (47,052) | 59,110 (67,716) | 60,744 (84,735) | 55,331 (69,504) | 1,706,425; 2 |
|  | 2338321633 | 21,837 (28,149) | 38,450 (52,128) | 39,023 (45,152) | 57,454 (61,728) | 55,296 (65,218) | 52,175 (64,339) | 1,706,969; 3 |
| `main-32-flood-mixed` | 3040674081 | 25,539 (32,672) | 44,393 (59,692) | 35,435 (56,081) | 74,155 (88,989) | 53,211 (63,202) | 64,109 (78,891) | 1,344,144; 15 |
|  | 37168946 | 22,294 (29,724) | 42,306 (56,639) | 38,875 (45,522) | 76,333 (100,319) | 55,112 (63,988) | 61,141 (73,769) | 1,352,047; 3 |
|  | 2514592147 | 25,130 (29,284) | 40,993 (49,467) | 31,634 (46,862) | 65,473 (84,958) | 54,017 (64,202) | 50,726 (64,561) | 1,346,009; 1 |
| `main-32-defaults` | 221417557 | 1,005 (10,982) | 1,595 (11,406) | 1,095 (10,930) | 1,291 (11,156) | 1,222 (11,121) | 1,300 (11,178) | 153,608; 0 |
|  | 1751793355 | 960 (10,896) | 1,058 (11,132) | 1,076 (10,886) | 1,212 (11,005) | 1,183 (11,066) | 1,274 (11,174) | 153,249; 2 |
|  | 3037482382 | 1,000 (10,871) | 1,055 (11,103) | 1,053 (10,889) | 1,204 (10,984) | 1,140 (11,071) | 1,249 (11,098) | 153,575; 1 |
| `main-32-burst` | 797678619 | 4,568 (12,691) | 7,523 (12,341) | 5,336 (14,122) | 9,332 (19,563) | 7,027 (16,515) | 9,371 (20,113) | 412,300; 0 |
|  | 3440062053 | 3,999 (12,521) | 7,315 (12,355) | 5,050 (13,791) | 9,160 (18,485) | 6,755 (16,288) | 7,830 (16,761) | 411,971; 1 |
|  | 2072752171 | 4,057 (12,235) | 7,089 (12,367) | 5,174 (14,620) | 9,235 (19,406) | 6,842 (16,161) | 8,491 (17,806) | 411,013; 3 |
| `main-32-small-halos` | 1777526156 | 469 (1,351) | 511 (975) | 636 (1,079) | 694 (1,376) | 781 (1,322) | 702 (1,311) | 460,059; 1 |
|  | 1887632068 | 367 (543) | 548 (1,008) | 609 (752) | 676 (1,114) | 653 (963) | 693 (838) | 459,951; 2 |
|  | 929687672 | 383 (522) | 492 (631) | 497 (641) | 536 (723) | 558 (641) | 611 (853) | 459,821; 0 |
| `main-32-48k-halos` | 2467450934 | 652 (2,615) | 1,192 (2,546) | 696 (2,627) | 840 (2,150) | 802 (2,300) | 865 (2,308) | 264,393; 0 |
|  | 1703772139 | 512 (777) | 1,128 (1,528) | 538 (678) | 701 (1,031) | 742 (869) | 686 (917) | 264,518; 0 |
|  | 4250458052 | 500 (642) | 1,088 (1,340) | 556 (852) | 669 (875) | 681 (809) | 783 (984) | 264,426; 0 |
| `main-32-128k-halos` | 1163501431 | 928 (1,648) | 1,321 (1,720) | 928 (2,319) | 1,069 (2,051) | 1,087 (1,933) | 1,133 (1,978) | 135,475; 0 |
|  | 3161027507 | 912 (1,620) | 1,337 (1,926) | 980 (1,189) | 985 (1,923) | 1,034 (1,314) | 1,108 (1,951) | 135,544; 0 |
|  | 2221595745 | 897 (1,040) | 1,365 (1,695) | 812 (928) | 1,038 (1,687) | 827 (998) | 1,015 (1,424) | 135,413; 0 |
| `main-32-large-halos` | 4225307945 | 6,928 (8,574) | 7,490 (9,680) | 8,255 (9,406) | 6,627 (8,328) | 6,052 (7,239) | 8,457 (10,021) | 44,295; 0 |
|  | 665884361 | 7,393 (9,099) | 8,047 (10,154) | 9,084 (10,343) | 6,938 (9,222) | 7,389 (11,265) | 8,485 (13,516) | 44,049; 0 |
|  | 835101148 | 6,615 (7,598) | 7,823 (10,341) | 8,968 (12,146) | 7,103 (9,504) | 6,550 (7,410) | 8,303 (10,281) | 44,215; 0 |
| `main-32-busy-defaults` | 191380575 | 1,872 (10,889) | 5,125 (12,024) | 3,637 (16,017) | 3,138 (14,955) | timed out | timed out | 153,670; 0 |
|  | 119721961 | 1,834 (10,844) | 4,993 (12,336) | 3,942 (27,942) | 3,116 (14,993) | timed out | timed out | 153,309; 0 |
|  | 467467448 | 1,895 (10,896) | 4,896 (12,149) | 4,285 (18,674) | 3,212 (15,032) | timed out | timed out | 153,641; 0 |
| `main-16-tcp` | 4048873540 | 1,075 (2,887) | 916 (2,961) | 849 (2,867) | 977 (2,853) | 862 (2,890) | 937 (2,891) | 359,698; 0 |
|  | 1899600600 | 1,037 (2,795) | 844 (2,906) | 826 (2,797) | 833 (2,801) | 840 (2,815) | 849 (2,806) | 359,551; 0 |
|  | 3265920575 | 1,000 (2,796) | 839 (2,926) | 827 (2,774) | 828 (2,813) | 825 (2,812) | 836 (2,793) | 359,585; 2 |
| `main-512` | 3813247028 | 20,726 (24,875) | 21,135 (25,854) | not run | not run | 36,201 (45,991) | 30,387 (40,107) | 0; 0 |
|  | 1781679129 | 19,742 (25,637) | 20,323 (24,962) | not run | not run | 26,381 (37,291) | 26,630 (46,300) | 0; 0 |
|  | 1128420407 | 20,248 (26,580) | 20,689 (25,144) | not run | not run | 24,842 (30,372) | 25,999 (60,555) | 0; 0 |
