# The flood, profiled

**Problem.** [With lanes](main-job-with-lanes.md) the flood ran at 1.86 times MPICH's speed, and the mixed flood at 1.41. The targets were 2.0 and 1.7.
Nobody had looked at what the collector's core does in such a step. The one lead was to double the lanes' rings and windows.

**Outcome.** The flood is at 2.04 and the mixed flood at 1.67, about a tenth from the floor, with no more memory. The bursts (1.31) and the small halos (1.22) miss their 1.35.

## The roofline

A step of the flood is 10,080 results of 8 KiB. The collector must fetch each from another core, and the benchmark then checks it.

| µs for one result | Zen 3 | Zen 5 |
|---|---|---|
| the benchmark's check | 0.45 | 0.45 to 0.55 |
| the copy, with no prefetching | 0.6 to 0.75 | 0.55 |
| `bench/floor` in the middle of a step | 1.35 to 1.4 | 1.35 to 1.7 |
| Sluice there, before | 1.85 | 1.65 |
| Sluice there, now | 1.5 to 1.8 | 1.1 to 1.3 |

So a Zen 3 allows about 12 ms a step. The floor takes 15 to 18, since its first fifth is slow too: 24 senders are then filling their buffers.
The Zen 5's figures are from 8 or 16 ranks on a shared machine.

The time of each receive showed where Sluice lost the rest. At first the collector spent 5.6 ms of 22 in receives of 20 to 100 µs. Its inbox had run empty,
and it pumped a lane itself. In the mixed flood 7 ms passed before its first receive, against 3.5 in the floor.

## How to see a gain of 3%

On these virtual machines two runs of one binary differ by up to 30%, and the floor's do too. So most switches were changed from step to step *within* a run,
and each is compared with its neighbours' median step. That resolves about 2%. Commit `614f4fae` has all switches and scripts, as two patches.

## What was kept

| Change | Why | Its gain alone |
|---|---|---|
| A rank that has offered 64 KiB to lanes reads their credit, if no rank of its machine is waiting | At a step's start all ranks send. They filled each window once, and then nobody read the credit until the agent's next tick. | 10% with 8 ranks on Zen 5. On Zen 3, 16.8 ms against 18.8 over four turns, but 1% within the runs of an earlier series. |
| Sends count towards a program's pace, as receives do | A collector that was still sending its own results looked absent. So every send emptied its inbox into its pool, which slowed the sends further. | 7 to 15% in the mixed flood, where 1,500 fewer results a step pass through the pool; 2 to 8% in the bursts. |
| A packet that only asks for an acknowledgement does not hurry a brisk reader | Past 4 MiB of `MPI_Isend`, each message was urgent, and had the collector empty its inbox. | With 1,000 results from each sender, 59 ms against 77, 1 recovery against 55, and 0.05% resent against 4.6%. |
| The same for `kAckRequest`, and for a reader that is slow within its calls | A reader that empties its inbox in every call never gets to look brisk. | With such senders on one node, 7.7 ms against 11.1. In six runs of a mixed flood, 11 recoveries against 35. |
| The reader prefetches the next packet into its second-level cache | The transfer then overlaps the program's own work. | 11 to 21% on Zen 5. Nothing on Zen 3, where the prefetches take as long as they save. |
| It asks only at every eighth read whether its inbox is half empty | The answer is in the writers' cache line. | 1 to 8% with local writers on Zen 5, and nothing on Zen 3. |

The agent also scales its threshold by the time since its last look. A look that came just after a late one had made any program seem slow.

**Costs.** A sender that awaits an acknowledgement may wait 2 ms longer if its receiver has just gone off to compute. A rank that only sends can now hold its
writers back, until it reaches its send limit or a lane closes after 60 ms. The memory sum is unchanged.

## What lost

| Idea | Result |
|---|---|
| Twice the ring and window | 11% at first, probably because senders could run longer without credit. Once they read it, the gain was under 3% within a run, and whole runs went from 14% better to 12% worse. It would take up to 24 MiB more on a machine. |
| Eight lanes to a peer, not four | 16.8 ms against 16.8. It too had gained a tenth before. |
| Reads of 32 or 128 KiB, writes of 60 KiB, half the window | level, or up to 9% worse |
| Pumps that store past the caches | 1 to 10% better on Zen 3, and 27% worse on Zen 5 |
| A loop of vector moves in place of `memcpy` | level on Zen 3, and 2 to 12% worse on Zen 5 |
| A quarter as many acknowledgements; no second round of progress as a call ends | under 3% each |
| Senders that put off their writes until they have 64 KiB | nothing in any case |
| Pumps that wake sleeping ranks for help | nothing within a run |
| A local writer that does not try a full inbox again until it is woken | 4 to 6% worse with 16 ranks |
| Only the last message of a backlog asks for an acknowledgement | It hung. A short last message finds room for a copy, and so asks for nothing. |

I first blamed sleeping pumps for the empty inbox, and the library's instructions for the rest. Spinning through the whole step gained 3%, and saving instructions gained nothing on Zen 3.
I also suspected the two or three lanes that close in most runs. Those that I traced closed in the first 0.1 s: either the cold first step overflowed, or one end refused a lane that the other had opened.

## Each mechanism, switched off

| Without | Result | |
|---|---|---|
| writers that wait for a brisk collector | mixed flood: 36 ms against 23, and 63 recoveries against 2 | kept |
| heavy pairs | 125 nodes of one rank on 8 cores: 12.6 ms against 10.0 | kept |
| their larger credit | 11.3 ms there | kept |
| ample credit | 32 nodes on loopback: 8.5 ms against 7.9, within the noise | kept for [slow networks](slow-network-intake.md), where the other kinds were switched off too |

The smaller window under a tight pool was not tried. It is there to limit what is resent, and not for speed.

## Where it stands

These are of `f1b48beb`, which also has longer spins and fewer ticks of the agent. An idle Zen 3 of 32 cores ran four turns of

```
bench/driver/compare.py --baseline OLD/build --libraries sluice,floor,mpich --quick --brief CASES
```

with default settings, a new seed in each turn and every byte checked. Old is bd9037a. Only MPICH 4.0.2 ran, since it was the best of four peers in all five cases last time.
A ratio is that of the medians.

| Case | before | against MPICH | in each turn | target | against old | its step over the floor's |
|---|---|---|---|---|---|---|
| `main-32-flood` | 1.86 | **2.04** | 2.00, 1.89, 2.29, 2.08 | 2.0, met narrowly | 2.35 | 1.12 |
| `main-32-flood-mixed` | 1.41 | **1.67** | 1.69, 1.78, 1.68, 1.54 | 1.7, missed | 2.01 | 1.10 |
| `main-32-burst` | 1.28 | **1.31** | 1.18, 1.46, 1.34, 1.21 | 1.35, missed | 1.62 | 1.23 |
| `main-32-defaults` | 1.08 | **1.11** | 1.05, 1.07, 1.11, 1.14 | 1.1, met narrowly | 1.13 | 1.10 |
| `main-32-small-halos` | 1.36 | **1.22** | 1.20, 1.23, 1.34, 1.16 | 1.35, missed | 1.25 | 1.27 |

The first four are nearer to their targets than the turns are to each other. The small halos' step is as it was, 392 µs against 383, but MPICH took 477 this time and 609 then.

Each cell below is the mean step in µs, with the 99th percentile in brackets.

| Case | new | floor | MPICH | old |
|---|---|---|---|---|
| flood | 19,989 (40,550) | 16,594 (21,660) | 39,994 (47,335) | 44,769 (59,555) |
| | 20,249 (35,268) | 17,688 (24,575) | 38,297 (48,973) | 43,135 (49,522) |
| | 16,462 (29,508) | 14,909 (21,686) | 37,628 (49,489) | 41,520 (50,347) |
| | 17,249 (27,241) | 16,718 (24,679) | 35,899 (45,295) | 44,272 (54,730) |
| mixed | 22,663 (30,162) | 18,897 (28,692) | 38,339 (49,392) | 40,659 (56,263) |
| | 18,495 (27,154) | 16,290 (22,956) | 32,919 (40,340) | 40,646 (53,065) |
| | 20,649 (28,480) | 18,199 (24,640) | 34,641 (47,058) | 42,280 (57,610) |
| | 19,830 (27,417) | 18,685 (26,550) | 30,616 (36,292) | 39,053 (49,533) |
| burst | 4,249 (12,354) | 3,532 (11,997) | 5,018 (14,056) | 6,757 (12,300) |
| | 4,001 (12,311) | 3,351 (12,511) | 5,855 (14,676) | 6,792 (12,337) |
| | 4,129 (11,971) | 3,462 (11,782) | 5,537 (14,162) | 6,776 (12,233) |
| | 4,487 (12,292) | 3,223 (12,105) | 5,408 (14,719) | 6,798 (12,519) |
| defaults | 934 (10,860) | 826 (10,660) | 980 (10,834) | 1,040 (11,061) |
| | 979 (10,864) | 892 (10,700) | 1,044 (10,876) | 1,061 (11,074) |
| | 927 (10,822) | 855 (10,669) | 1,029 (10,920) | 1,042 (11,027) |
| | 935 (10,823) | 844 (10,665) | 1,064 (10,896) | 1,097 (11,163) |
| small halos | 402 (507) | 356 (445) | 483 (607) | 494 (764) |
| | 393 (541) | 303 (374) | 483 (617) | 526 (723) |
| | 351 (461) | 294 (384) | 471 (602) | 481 (650) |
| | 390 (537) | 315 (395) | 454 (634) | 464 (609) |

The median 99th percentile is below old's in every case, but in the bursts only by 0.1%. The new code had no recovery in these 20 runs, and so resent nothing. Old had one in seven of its eight floods.

**Other sizes,** in three turns:

| | new, ms | MPICH | old | |
|---|---|---|---|---|
| the mixed flood with `--burst 100` | 4.9, 6.6, 6.3 | 9.9, 10.2, 11.9 | 12.5, 12.4, 12.3 | The slowest of 60 steps was worse: 20, 14 and 24 ms against old's 16, 15 and 17. It is probably the first to touch the pool's pages. |
| with `--burst 1000` | 78, 75, 68 | 80, 85, 97 | 107, 118, 104 | 1, 6 and 3 recoveries, which resent 0.1, 2.9 and 0.5%. The longest took 3.4 ms, and old's 2.6. |
| `main-512` | 19.3, 19.5, 19.3 | | 19.4, 20.4, 20.2 | These ranks share cores, so they have no lanes and nobody holds back. |

Thousands of real senders were not run. A machine has lanes to only 12 others, so the first change helps only those. The rest act at the collector's inbox, whoever writes to it.

## What stops the rest

- **The bursts** are 0.8 ms from the floor. About 0.3 ms is the receives, at 0.25 µs more each. About 0.25 ms is the collector's own 64 sends, for each of which Sluice keeps a copy and the floor
  does not. The remainder is a slower start, halo and sum. No single change that was tried gained over 5%.
- **The small halos** have 80 results a step, and an inbox that never fills. None of the switches here gained them over 2%. Of their 85 µs over the floor, about 60 pass before the collector has
  its results, and the rest in the halo and the sum.
- **Past 4 MiB of pending sends,** the collector acknowledged every message on its own, which cost about a tenth. [A later entry](flood-in-turns.md) cures that, and has a newer account of the rest.
