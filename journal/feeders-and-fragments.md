# The main job: a collector's heaviest feeders, and datagrams longer than the MTU

## The problem

With a rank on every core, the light main job ran at 0.79 of MPICH's speed, and at 0.61 with an MTU of 1,500 bytes. With 16 ranks as 16 nodes
the main job ran at 0.84. [An earlier trace](sharing-the-intake.md) had found the collector's agent to be the limit, and had moved every third feeder to a shortcut.

All figures are µs a step, from virtual machines with 32 cores of AMD EPYC (Milan) and Linux 6.18, on loopback. The variants took turns. A cell is the median of
the runs, with their range. Each sitting had a fresh machine, so compare only within a column. Each peer ran only its likeliest setting, bound to cores.

| µs after the step began, median step of one run | MPICH | Sluice | Sluice, MTU 1,500 |
|---|---|---|---|
| a typical rank has its halos | 109 | 127 | 309 |
| the last rank has them | 157 | 258 | 713 |
| the busiest sender has sent its results | 299 | 235 | 378 |
| the third collector, which gets little, has all of its own | 306 | 451 | 753 |
| the busiest collector has all of its own | 488 | 583 | 847 |

A profile of the busiest collector's core showed it waiting for more than half of the time. The third row and the fourth say why: the busiest sender is done early, and its results then
wait in its agent, which is also the one that takes in the busiest collector's. That sender never had a shortcut. It is always the first feeder to qualify, and the rule invited
the third, the sixth and so on. With the small MTU even the halos passed through the agents.

## Which feeders, and how large a window

A rank has 12 places for shortcuts. "All" invites every feeder for which a place is free, so the places go to those that send most. The window was 85 KiB. A sender that
exceeds it loses its shortcut for a second, and the busiest sender's burst is up to 140 KB. These are the median steps of the light main job, 32 ranks as 4 nodes.

| | first sitting, 4 runs | second, 6 runs, a busy host | third, 7 runs |
|---|---|---|---|
| every third (before) | 613 (592 to 637) | 658 (604 to 794) | 534 (469 to 661) |
| every third, beginning with the first | 586 (580 to 624) | | |
| every third, never suspended for a repeat | 558 (553 to 581) | | |
| every third, four times the window | | 593 (517 to 652) | |
| every second, 16 places, never suspended | 543 (510 to 556) | | |
| every second from the first, 16 places, three times the window | 533 (456 to 609) | | |
| all | | 606 (539 to 985) | 542 (496 to 646) |
| all, never suspended | | 553 (485 to 563) | |
| all, suspended only if it repeats over a fifth of its datagrams | | | 500 (461 to 618) |
| all, acknowledged at a quarter of the window | | 550 (501 to 831) | 537 (495 to 557) |
| all, with both of those | | | 506 (468 to 547) |
| all, twice the window | | 524 (479 to 654) | |
| that, acknowledged at a quarter | | 508 (471 to 532) | 481 (446 to 692) |
| **all, four times the window (kept)** | **449 (431 to 472)** | **516 (460 to 607)** | **467 (431 to 512)** |
| all, 18 places | 510 (460 to 527) | | |
| all, 32 places, so that the agents carry nothing | 613 (487 to 647) | | |
| that, with four times the window | 568 (470 to 618) | | |
| MPICH | 501 (462 to 522) | 525 (506 to 543) | |

Neither change is worth much alone. With more places the collector does all the work itself, and loses again. So 12 places happen to divide this job's work well.
In a job of thousands of ranks the places were full under the old rule too, and nearly all results still pass through the agents, so **we expect no gain at scale.**

The price is memory. A rank's copies, early datagrams and socket buffer are now bounded by 16 MiB and not 4, though none of it is used before it is needed. The gain also needs
`net.core.rmem_max` to be 4 MiB, which is the default only since Linux 6.18.

**Where agents have cores of their own,** feeders had not been invited, since every third had made no difference. Inviting all does. With 16 ranks as 16 nodes, a mean step went from
992 to 892 (with 16 places) and from 947 to 895. With the old window it took 847 and 869, so here the larger one does not help. The collector and its agent again work side by side, and the busiest sender no longer waits for credit.

## Datagrams longer than the MTU

Linux can send a train of equal UDP datagrams in one system call, and hand a train to its receiver in one (`UDP_SEGMENT` and `UDP_GRO`). So a long datagram is now cut into fragments
with a header of 16 bytes each. The protocol above is unchanged: the tag covers the whole datagram, and any damage makes it a lost one.

- Fragments have a fixed size that every IPv6 path carries. Asking the kernel for each path's MTU would need a connected socket for each peer. With jumbo frames this makes more packets than are needed.
- Fragments must arrive in order. A shortcut already treats a reordered datagram as a loss.
- One read can now yield several datagrams. All are handled at once, because one that waited in our own buffer would wake nobody.

Alone, this took the light main job with an MTU of 1,500 from 925 (916 to 928) to 675 (624 to 692). With `UDP_GRO` off it took 681 (653 to 722). Loopback passes a train whole, which flatters it,
so the last table also has a row in which the kernel had to send every packet singly, for TCP too.

Halos and results that used to travel by TCP now leave as bursts of UDP, whose only congestion control is the window and a second's pause after a loss.
One lost fragment of up to 28 holds its message up for as much as 20 ms. So we also [tried it on a real network](#on-four-real-machines), with and without loss.

## The result

These are mean steps, before and after all three changes.

| | runs | before | after | MPICH |
|---|---|---|---|---|
| light main job, 32 ranks as 4 nodes | 9 | 616 (501 to 675) | 495 (458 to 592) | 513 (450 to 596) |
| the same in another sitting | 5 | 628 (592 to 632) | 478 (472 to 523) | |
| with an MTU of 1,500 | 5 | 878 (809 to 942) | 530 (507 to 563) | 525 (494 to 554) |
| that, every packet sent singly (`gso_max_segs 1`) | 3 | 2,473 (2,297 to 2,520) | 1,027 (987 to 1,065) | |
| main job, 16 ranks as 16 nodes | 7 | 958 (922 to 1,042) | 921 (837 to 953) | 879 (845 to 910) |
| the same in another sitting | 7 | 1,067 (957 to 1,258) | 993 (912 to 1,458) | |
| main job with its defaults, 32 as 4 | 3 | 1,142 (1,136 to 1,181) | 1,083 (1,083 to 1,086) | |
| with 8 times the results | 3 | 3,733 (3,641 to 3,777) | 3,543 (3,374 to 3,928) | |
| 16 as 16, with 16 times the results | 3 | 5,796 (4,894 to 6,620) | 5,927 (5,790 to 6,134) | |
| one rank sends 16 results a step to another | 3 | 239 (236 to 243) | 187 (187 to 192) | |
| halos of 1 MiB | 3 | 7,869 (7,476 to 8,108) | 8,166 (7,918 to 8,301) | |
| the same in another sitting | 7 | 7,651 (7,169 to 8,286) | 7,560 (7,159 to 8,217) | |
| a solver's step, 32 as 4 | 3 | 296 (296 to 298) | 316 (298 to 326) | |
| the same in another sitting | 6 | 327 (300 to 359) | 318 (306 to 334) | |
| with an MTU of 1,500 | 3 | 358 (346 to 362) | 319 (298 to 329) | |
| allreduce of 1 MiB | 3 | 1,950 (1,930 to 2,030) | 1,950 (1,900 to 1,960) | |
| with an MTU of 1,500 | 3 | 2,530 (2,380 to 2,550) | 1,980 (1,910 to 2,040) | |
| ping-pong of 8 KiB between nodes | 3 | 13.7 (11.8 to 14.0) | 14.1 (11.4 to 14.4) | |
| with an MTU of 1,500 | 3 | 20.9 (19.4 to 21.9) | 15.6 (15.4 to 15.7) | |
| ping-pong of 8 B between nodes | 3 | 7.6 (7.5 to 7.7) | 7.8 (7.0 to 7.9) | |
| with an MTU of 1,500 | 3 | 7.6 (6.8 to 7.7) | 8.0 (7.9 to 8.6) | |

The last two rows may show the cost of `recvmsg` in place of `recv`. The allreduce of 8 bytes, the broadcast, the allgather and eight streams did not move. Ranks that share cores open no shortcuts, so we did not time them.

With an overflow in every step, 32 ranks as 4 nodes, the step took 105 ms before and 106 after, and 2.6% of the bytes were resent in both. The median recovery took 1.0 ms in both.
The longest of each of four runs took 1.3 to 2.1 ms before and **1.2 to 4.5 ms after.** With 16 as 16 the longest took 2.9 to 3.8 ms and 3.3 to 4.2. Such a flood repeats about three times as many datagrams as before.

## On four real machines

These were virtual machines of four cores each, with a rank on every core, an MTU of 1,500 bytes and a round trip of 2 ms or more. The builds before and after
the three changes took turns, for 2.5 s each, and every byte was checked. A cell lists the mean step of each turn, in ms. We ran neither a peer nor netfloor beside them.

| | before | after | speed ratio in each turn |
|---|---|---|---|
| light main job | 7.4, 6.8, 7.5, 8.8 | 6.6, 6.3, 6.4, 8.5 | 1.14, 1.08, 1.17, 1.04 |
| main job with four times the results | 14.4, 14.8, 14.5, 15.9 | 13.8, 13.8, 14.4, 14.8 | 1.04, 1.07, 1.01, 1.07 |
| light main job, one packet in 1,000 lost | 15.5, 13.4, 14.4 | 16.7, 16.3, 16.2 | **0.93, 0.82, 0.89** |
| four times the results, with that loss | 34.4, 32.1, 32.6 | 33.3, 32.4, 38.6 | 1.03, 0.99, **0.84** |

So the gain survives a real network, though it is smaller, and loss turns it into a cost. Such a loss doubles the step of either build, so a cluster that has it
needs mending anyway. We kept the changes for that reason.

A review left one doubt that we have not measured. The socket's send buffer is the kernel's default of 208 KiB, which is less than one window. Behind a slow network card, a long
burst can be refused, and its shortcut then pauses for a second.

## What lost

With halos of 1 MiB the ranks go to sleep 60 to 75 times a step between them, and their progress threads make about an eighth of the copies. Open MPI does neither. But no remedy was clearly outside the noise.

| halos of 1 MiB, ms a step | first sitting | second | third |
|---|---|---|---|
| as it is | 8.1 (7.8 to 9.0) | 8.2 (7.6 to 8.4) | 7.3 (6.7 to 8.5) |
| long waits do not shorten the spin | | | 7.2 (6.4 to 8.0) |
| slow yields do not | | | 7.1 (6.8 to 8.3) |
| neither does | | 7.2 (6.9 to 8.4) | 6.9 (6.4 to 8.0) |
| ranks never leave their cores | | 8.0 (7.5 to 8.1) | |
| all of those, and a spin of 20 ms | 7.8 (7.3 to 8.3) | | |
| that, and the progress thread never preempts (`SCHED_BATCH`) | 7.5 (7.3 to 8.0) | | |
| that spin, and senders never wake a local progress thread | 7.9 (7.0 to 8.4) | | |
| that spin with both | | 8.1 (6.9 to 9.7) | |
| `SCHED_BATCH` alone; with no local wake-ups | | 8.3 (7.5 to 8.7); 8.2 (7.7 to 8.8) | |
| Open MPI | 6.2 (5.9 to 6.7) | 6.4 (6.2 to 7.0) | |

Always spinning may be worth 5%, but it is [what lost on real machines](rank-on-every-core.md#on-real-machines-the-spinning-lost), so it was not kept. It did not help the light job on a busy host either: 638 against 516.

With 16 ranks as 16 nodes, against 992 (956 to 1,005): refilling standing credit when an eighth is used gave 1,002 (993 to 1,020), four times the standing credit 935 (890 to 980), and always spinning 933 (901 to 1,029).

We tried nothing for the ping-pong of 8 KiB, for the eight streams, or for the time of a recovery with 512 ranks.
