# A third run on a thousand machines, which got four hundred

## The questions

1. On 1,000 machines: how long do 300 recoveries take, beside bare sockets and beside the first release? Do a pause, a kill and a cut end as P6 says at that size?
2. Does a job of 32,768 ranks start, overflow and fail in time, and does one of 4,096 restart?
3. On 48 machines of 8 cores: how fast is the main job against the best peer? And, after a first sitting, is it slow whenever no peer has run just before it?

**Neither 1,000 machines nor 500 were to be had, so the first question is still open at its own size.** We got 400 of one core. With 4,096 ranks that is ten on a core,
not four. They ran `097136ed`, and the raw results are in `bench/results/2027-01-08-400.jsonl`.

## Recoveries

Times are in ms. Every byte was checked, and the digests of a case's turns agreed.

| | recoveries | median | longest | over 100 | strict: median, over 100 | alert + drain + resume |
|---|---|---|---|---|---|---|
| incast, four turns | 364 | 59 | 149 | 13 | 70, 85 | 9 + 28 + 21 |
| `bd9037a`, two turns between those | 92 | 60 | 119 | 1 | 67, 20 | 9 + 27 + 21 |
| storm | 129 | 49 | 109 | 1 | 53, 8 | 6 + 25 + 17 |
| the stopwatch's job; the report was never below it | 16 | 61 | 86 | 0 | 63, 2 | 9 + 26 + 16 |
| two waves on bare sockets, radix 10, idle | 300 | 30 | 91 | 0 | | |
| the same beside four busy loops on each machine | 300 | 71 | 215 | 131 | | |

The aims of none over 100 ms and a median under 50 are both missed. Our 3.6% against the first release's 1.1% is too few to tell apart: our own turns had 1, 2, 5 and 5 of 91.
[The trace on 256 machines](pausing-ranks.md#what-each-phase-waits-for) says what the phases wait for. These are all that were over, with the last machine to resume:

| case | time | phases | last machine | it heard nothing for | its timer was late by | fenced |
|---|---|---|---|---|---|---|
| incast | 149 | 38 + 30 + 81 | 93 | 98 | 8 | yes |
| incast | 138 | 15 + 33 + 90 | 159 | 119 | 12 | no |
| incast | 132 | 9 + 28 + 95 | 94 | 117 | 10 | no |
| incast | 128 | 8 + 27 + 94 | 252 | 116 | 8 | no |
| incast | 128 | 17 + 44 + 67 | 300 | 40 | 9 | no |
| incast | 125 | 9 + 30 + 86 | 209 | 108 | 7 | yes |
| incast | 125 | 11 + 25 + 89 | 175 | 109 | 8 | no |
| incast | 123 | 11 + 30 + 82 | 130 | 107 | 12 | yes |
| incast | 121 | 10 + 30 + 80 | 204 | 104 | 5 | yes |
| incast | 120 | 14 + 29 + 77 | 386 | 106 | 0 | yes |
| incast | 120 | 5 + 31 + 83 | 209 | 110 | 8 | yes |
| incast | 112 | 8 + 25 + 80 | 248 | 101 | 4 | yes |
| incast | 101 | 50 + 26 + 25 | 386 | 21 | 17 | yes |
| storm | 109 | 8 + 29 + 72 | 297 | 23 | 0 | yes |

[The second run](second-thousand.md#the-slow-recoveries-are-slow-after-the-decision) could not tell whether such a machine's network had stalled, or it had frozen unseen. The silence now
points to the network. Eleven heard nothing for 98 ms or more while their timers were at most 12 ms late, so their agents ran in that time and got nothing. We did not find out whether the host or the machine's own tunnel held the packets.

## 32,768 ranks

With 82 on each core, `MPI_Init` returned 2.5 s after the last launch on cold machines, and then 1.8 and 1.7 s.

| | recoveries | median | longest | over 100 |
|---|---|---|---|---|
| one result from each rank, 327 MB a step, at a collector that is 2 s late | 6 | 50 | 104 | 1 |
| eight nearly full collectors, until the kill | 60 | 73 | 174 | 8 |

The first job took 4.8 s a step and resent 0.1% of its bytes. **Its collector peaked at 111 MB, where the aim is 100.** The pool is 67 of that, the same job without results
takes 10, and [the held channels](idle-channels.md) take 29. With 1,024 ranks and the same volume on one host it was 79. To meet the aim, a held channel would have to lose 340 of its 900 bytes.

## Faults

Each was tried once, under the load of eight overflowing collectors. The times run until a machine's `sluice run` had ended, which is after its ranks' errors.

| | machines that got the error | median, s | longest, s |
|---|---|---|---|
| all processes of a machine killed, 4,096 ranks | 399 of 399 | 11.2 | 15.1 |
| the same with 32,768 ranks | 399 of 399 | 11.6 | 15.4 |
| a machine with children in the tree cut off; counted from the order, which took up to 6 s to act | 400 of 400 | 21.8 | 25.8 |

A machine that was paused for 9 s across an overflow held up the others for 59 and 67 ms. One was in the tree's interior, and one was a leaf.

**The restart.** `rtm` ran as 4,096 ranks on 398 machines with `--join --restarts 1 --spares 2`, and one machine's processes were killed 6 s in. The error came after 11.2 s, and the program ran again
after 45.5 s. Its digest was that of a calm run, and all 399 survivors exited with 0. On 254 machines at `b01dc834` it took 45.1 s. These machines share no file system, so the
program started over and read no checkpoint.

## The main job on 48 machines of 8 cores

The job has its defaults, but no lateness, and a new seed in each turn. All libraries gave the same digests. The peers had their best settings from one host, with no new search here.
MPICH 5 receives by rank, since it hangs on wildcards. Open MPI 4 was started through its PMI-1 component and a throw-away client. Open MPI 5 speaks only PMIx, and was not run.
Each cell has the mean step of every run, in ms.

| | first cluster, `b01dc834` | with 0.1% loss | second cluster, `148cf19c` | with 0.1% loss |
|---|---|---|---|---|
| Sluice | 42.7, 34.9, 19.1, 24.2 | 24.6, 24.0, 26.5 | 41.7, 33.2, 37.3, 39.9, 41.4 | 44.6, 47.2, 32.3 |
| `bd9037a` | 47.0, 47.9, 22.8, 24.3 | 34.6, 40.8, 28.0 | 57.8, 41.4, 40.9, 54.4, 44.0 | 54.2, 60.1, 48.0 |
| MPICH 4 | 45.2, 39.0, 38.5, 35.6 | | 56.9, 41.8, 40.4, 42.8, 48.7 | |
| MPICH 5 | 35.4, 35.0, 35.6, 35.2 | 196, 207, 195 | 42.9, 65.1, 46.7, 52.3, 61.3 | 223, 240, 236 |
| Open MPI 4 | 37.7, 37.1, 43.9, 37.6 | 182, 217, 219 | 44.7, 65.2, 42.7, 45.7, 57.8 | 227, 229, 216 |
| the best peer's median over ours | **1.19** | 8.0 | **1.07** | 5.1 |

**The aim of 1.25 is met only with loss,** where the peers seem to wait out TCP's 200 ms in most steps and our links retry after 20. [The earlier 1.50](slow-network-intake.md#back-on-36-machines), against MPICH 4 alone, did not repeat.

On the first cluster our two quick turns were the ones that followed a peer, so we suspected that a peer's job warms the tunnels. It does not: on the second, three turns before any peer had run took 35.2, 38.3 and 42.2 ms.
The first release sped up in the same turns, so we take it for the hosts, although the peers did not. Four fifths of our step is the collector's intake. No packet went by a lane, and we did not profile the collector's machine.
