# Small messages on lanes

## The problem

[Lanes](lanes.md) doubled a collector's intake, but were slower than bd9037a ("old") wherever latency counts. With 8 ranks as 4 nodes a ping-pong took
16 µs against 8, and 16 ranks as 16 nodes ran the main job at 0.80 times MPICH's speed. Real programs on 4 nodes were at 0.88.

**The roofline.** Two bare processes that poll one loopback TCP connection pass 128 bytes in 3.7 to 6.5 µs, depending on where the host has put their
cores. Nearly all of that is the `send`, which also runs the receiver's half of TCP. Asking epoll before each read adds 0.1 to 0.5 µs, and a tag less. So
we were wrong to suspect epoll, and it stays. What matters is how many writes there are, whether they wait for each other, and who is interrupted.

## Method

Runs of one build differed by half on the busy Zen 5, which hid every effect. So the switches lived in shared memory, and one job flipped them every few
milliseconds, 5 to 12 times each, and took a trimmed mean. Such figures repeat within about 2%. Those of other builds and libraries come from other jobs,
and differ by a tenth or more. A log of cycle counts at each write, read and delivery showed where to look. All times are µs, with a rank on every core.

| Pattern | |
|---|---|
| ping-pong | 8 bytes, one way, between the first and last rank |
| exchange | every rank swaps 8 bytes with its twin on another node, all at once |
| row | 64 `MPI_Isend`s of 64 bytes, and an answer |
| long step | 3 ms of work, a halo of 8 KiB and an allreduce |
| main | a small copy of the main job's step |

## What each change gains

| 8 ranks as 4 nodes; as 8 nodes | ping-pong | allreduce | exchange | long step | main |
|---|---|---|---|---|---|
| before | 10.3; 11.3 | 35.0; 54.7 | 22.5; 16.2 | 3,410; 3,757 | 401; 650 |
| no yield for 25 µs, and the lanes in every look | 8.9; 10.0 | 29.8; 49.6 | 21.9; 15.1 | 3,367; 3,666 | 390; 630 |
| and ticks of 20 ms, not 1 | 8.9; 9.6 | 29.5; 48.3 | 21.7; 14.3 | 3,212; 3,365 | 383; 597 |
| MPICH 4 | 8.4; 8.4 | 26.4; 42.4 | 11.6; 12.7 | 3,214; 3,308 | 460; 622 |
| old | 9.8; 11.5 | 24.2; 44.4 | 10.9; 11.9 | 3,211; 3,428 | 526; 715 |

**The spin** (8f68d5de) yielded between delivering a packet and noticing it. That yield had been meant for the agent, which it
[cannot reach](spinning-and-sessions.md#the-yield).

**The agent's ticks** (the same commit) were the surprise. Each wake-up takes 25 to 40 µs from a rank on these virtual machines. After one tick without a
pump the agent stood in, and then every packet woke it, although the rank would have read them at its next call. That was 5 to 9% of a long step.

| Option | |
|---|---|
| a timer that waiting ranks push back | It ends the ticks of short steps, but not the standing in, which costs more. Not built. |
| TCP's urgent data for urgent packets | Ordinary data runs the same wake-up. Not built. |
| slow ticks for good | One-sided operations on a computing rank would wait for each. |
| **ticks of 5 ms, and of 1 ms for 250 ms after something has had to wait** | Chosen. The first urgent packet for a machine whose ranks have all just begun to compute may wait 5 ms, and not 2. |

**Rows of sends** (the same commit). With no waiter beside it a rank made a write for each `MPI_Isend`, where old's agent had batched them. Holding them
took a row from 450-540 to 50-77 (MPICH 450-480, old 290), and main with 16 as 16 from 662 to 576 here and from 810 to 753 on a Zen 3. It changes nothing
where another rank is waiting. A held message is late if the program then computes, so `SendBatches` holds only while its account shows a gain. A program
that changes its habit pays up to a tick, once. `MPI_Send` is never held. Sending each peer's first packet at once made main slower, 622 against 576.

**A lane for each rank, up to four** (c441b0d5). Two ranks that send at once took turns at the socket, and neither could read meanwhile.

| idle Zen 3, two jobs each | ping-pong | exchange | allreduce |
|---|---|---|---|
| 8 as 4, one lane | 9.2, 7.9 | 22.0, 18.9 | 24.8, 31.4 |
| **two lanes** | 11.6, 10.8 | 16.0, 15.8 | 28.4, 30.5 |
| MPICH 4 | 7.8, 7.5 | 12.0, 13.8 | 23.1, 24.0 |
| 32 as 4, **four lanes** | 10.6, 12.1 | 31.0, 30.5 | 39.9, 41.9 |
| eight lanes | 12.1, 12.9 | 25.4, 26.5 | 39.7, 41.8 |
| MPICH 4 | 8.7, 8.9 | 18.5, 15.7 | 38.0, 36.9 |

This is a trade. NAS CG went from 0.74 to 0.88 of the best peer and SPECFEM2D from 0.84 to 0.96, in two noisy turns. But a pair whose ranks have different
places on their machines now uses one lane each way, and loses 2 to 3 µs. We take that for TCP's acknowledgement, which no reply can carry, so the read
sends it. A lane chosen by both ranks' places would cure it, but a rank's barrier assumes one lane to each machine. Eight lanes would need twice the
memory and descriptors, and made bursts 5% slower.

**No core is lent for a tick** (445998a5). A rank that found the agent awake went to sleep, and then needed the agent to be woken. The agent now asks for a core
only while it carries packets. With 16 as 16 that gave 2 to 4%; switching lending off altogether had given 7% at the median on the Zen 3.

**A spin of 4 ms** (e7a72a8c), and not 2, since a sleeper is woken by way of its agent. A spin of 8 ms took the main job with bursts from 4.29 to 4.08 ms on
the Zen 3, whose whole step is 4 ms. We took half, so that one wait of a second stays well under 1% of a core. With 16 as 16 its gain was within the noise.

## What failed

Commit d88f7c95 has switches for the first four, and for lending and binding.

| Trial | Result |
|---|---|
| one waiter polls for all | 7% on an allreduce of 32 ranks, and nothing on 8 or in whole steps of the patterns. Too little for another shared word |
| a sender writes its first packet itself | 10% on an exchange, but an allreduce of 16 as 4 took 24 µs against 19, since its other packets wait |
| an allreduce by recursive doubling, between nodes of one rank | 60 against 66 with 16 as 16, and up to 5% of the main job. It crosses the network four times and not three, which a slow one would feel |
| by rows and columns of four sites, in two crossings | 71 to 77 against 68 on loopback. It may pay on a real network, where we did not run it |
| a sender always writes | a row takes 322 µs against 57 |
| credit that waits a look for a record to carry it | nothing |
| TCP's usual delay of acknowledgements | nothing |

## Mechanisms switched off

32 ranks as 4 nodes on the Zen 3, as the median of three runs, in µs a step.

| | with | without | |
|---|---|---|---|
| lending cores: the light job; defaults; bursts | 407; 980; 4,208 | 402; 972; 4,243 | |
| the light job with `--lanes off` | 803 | 2,299 | kept, for all traffic that has no lane |
| loose binding, beside busy loops: the light job; defaults | 956; 1,978 | 1,034; 2,022 | kept, also for [13% under a CPU controller](spinning-and-sessions.md#together) |

Heavy pairs [gain 27%](slow-network-intake.md) on a slow network, and stay.

## What is left

Alternating runs on the busy Zen 5, with every answer checked:

| | now | old | MPICH 4 |
|---|---|---|---|
| ping-pong, 8 as 4 | 6.3, 6.4, 6.6 | 5.8, 6.2, 6.3 | 4.8, 4.8, 4.9 |
| allreduce | 22.0, 22.5, 24.7 | 20.8, 22.0, 23.0 | 20.1, 22.3, 23.4 |
| the main job, 16 as 16, for 600 steps | 766, 810, 835, 848 | 759, 817, 900, 988 | 701, 703, 746, 796 |
| its defaults beside busy loops, 16 as 2 | 1,481, 1,528 | | 5,450, 6,543 |

So that main job is level with old again, but at 0.88 times MPICH it misses its target of 1.0. On the Zen 3, with only the first commit, it took 1,047, old 1,150 and
MPICH 813. A rank that waits for 2 s uses 0.4% of a core.

**16 ranks as 16 nodes** have nobody to share a lane with, so lanes can only cost there. A message of 16 KiB spends about 7 µs outside the kernel, in two tags
and four copies, and the allreduce's tree makes six writes in a row where MPICH makes four.

**Real programs,** as 8 ranks on 4 nodes of the busy Zen 5, in seconds. The aim was 0.97 each and a mean of 1.1, and it is missed: the mean is 0.85.
The best of three noisy peers leans against us. NAS verifies itself, and the others' answers agreed. We had no quiet machine for 32 ranks.

| | Sluice | best peer | ratio of medians |
|---|---|---|---|
| LU, class A | 2.65, 3.44, 3.16 | MPICH 5: 2.64, 2.59, 3.00 | 0.83; 0.97 in another series, without MPICH 5 |
| MG, B | 0.81, 0.83, 0.84 | MPICH 5: 0.82, 0.73, 0.74 | 0.89 |
| FT, A | 0.35, 0.32, 0.29 | MPICH 5: 0.31, 0.29, 0.28 | 0.91 |
| CG, A | 0.110, 0.107, 0.116 | MPICH 4: 0.091, 0.088, 0.102 | 0.83 |
| CG, B | 5.59, 6.46 | MPICH 4, alone: 6.02, 6.74 | 1.06 |
| SPECFEM2D | 1.07, 1.43, 1.27 | Open MPI 4: 1.14, 1.01, 1.44 | 0.90 |
| Devito: basic | 0.71, 1.45, 1.17 | MPICH 5, alone: 0.97, 1.15, 1.03 | 0.88 |
| diag | 0.67, 0.82, 0.86 | 0.72, 0.80, 0.77 | 0.94 |
| full | 1.06, 2.11, 1.19 | 0.80, 0.85, 0.73 | 0.68 |

CG's first 20 iterations take 1.1 ms each and not 0.32, probably because its messages still pass through the agents, and class A is short enough to feel that. Devito sends
almost nothing on lanes, so its gap is that of [pushes](pushes.md).

**Where ranks outnumber cores** nothing has changed. With 256 as 32 on 16 cores a step takes 13.4 ms, old's 13.6 and Open MPI 4's 18.2. The program has
47% of the processor time, the agents 24%, and wake-ups are the only item over 5%. Those ranks already have no sessions of their own. The agent's slice at
0.1 ms or the default, and `SCHED_BATCH` for agents, ranks or both, moved it by 3% at most.

**Recoveries** on idle cores take 0.66 to 0.69 ms at the median, against old's 0.21 to 0.25, with 8 ranks as 4 nodes and ten overflows of a 4 MiB pool. With
`--lanes off` they take 0.33 to 0.42. The overflow closes every lane to the collector, and the agents do that work during the stop. They were also asleep, where old's were
spinning, but spinning through the stop gained under a tenth. They resend 2.5 MB against 4.1.
