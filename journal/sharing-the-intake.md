# The light main job: sharing out what one process did alone

## The problem

With 32 ranks as 4 nodes on 32 cores and little arithmetic, the main job ran at 0.76 of MPICH's speed, and an allreduce of 8 bytes at 0.82.
Earlier work had guessed at the causes from flat profiles. This time we timed every MPI call of every rank on one clock, and traced each
system call of the agents.

All figures are from a virtual machine with 32 cores of AMD EPYC (Milan) and Linux 6.18, in µs. **The machine was noisy.** Its host
sometimes took cores away, and eight builds that were by mistake identical gave medians from 603 to 699 µs. So a difference of under 10% in
one table proves little. Figures from different tables cannot be compared.

| µs after the step began, median of 2,000 steps | MPICH | Sluice, a fast run | Sluice, a slow run |
|---|---|---|---|
| a typical rank has its halos | 99 | 118 | 121 |
| the busiest collector begins to receive | 96 | 144 | 127 |
| it has all of its 680 KB | 446 | 496 | 624 |
| it leaves the global sum | 470 | 536 | 663 |

In the slow run the collector's agent was busy without a break from 155 to 620 µs. It spent 106 µs in `recv`, 185 in checking tags and copying into
the inbox, 99 in `send`, and 31 in reading outboxes. Nobody slept, and nobody waited for credit. **The agent was simply one core's worth of work,** while
seven other cores of its node were waiting. Runs differ because the host places the virtual cores under different caches. Writing 8 KB into a ring took 0.33 µs
when its reader shared a cache with the writer, and 1.3 µs when it did not.

## What was kept

**A collector takes some of its feeders from its agent.** If every sender used a shortcut, the collector would do all of the agent's work on top of its own.
That was hardly better than none doing so: 601 to 647 µs a step, against 506 to 603 with eight of the 21 senders. So the collector invites a share of them, and
the two processes work side by side. Each such sender also spares its own agent the sending. The protocol has the rules.

This gain needs a path that carries a whole result in one datagram, and a socket buffer of about 1 MiB, which kernels before 6.18 grant only if
`net.core.rmem_max` has been raised. **On an Ethernet with an MTU of 1,500 bytes it does nothing.** With 16 ranks as 16 nodes, where each agent has a core,
it made no clear difference (919 against 950), so it is not used there.

**Writers may overtake each other in an inbox quietly.** With the agent relieved, the collector turned out to spend 179 µs in its own four sends. When a writer found
that a later packet had been committed before its own, it raised an urgent wake-up, in case the later one had been urgent. With eight writers that happens in every
step. The collector's background thread then woke, took the lock, and copied the whole inbox into the pool. The ring now counts its urgent packets, so the
writer knows whether there was one. Eight ranks on one node then slept 550 times in 2,000 steps, where they had slept 5,500 times.

**Three ranks share the exchange of a short allreduce.** Among four nodes the first rank of each made three `sendto` calls and three `recv` calls in a row. Recursive
doubling would make it two of each, but cross the network twice. Now two more ranks of the node take one exchange each. The allreduce went from 45 to 35 µs, where
MPICH took 44. Reading a burst of datagrams without polling before each took it to 31. **Where ranks share cores this costs two more wake-ups:** with 32 ranks as 4 nodes on 8
cores, 488 µs against 426. Both ends must agree on who exchanges, and a rank does not know whether the ranks of another machine spin, so we accepted that.
Teams of more than four machines are unchanged.

The first rank's datagrams had also been carrying the acknowledgements between collectors. Without them 3% of all datagrams were repeated through the agents, so a receiver
now acknowledges with an empty datagram when half of the window is used.

**Ranks that share cores skip the bookkeeping** of spins and shortcuts, which they never use. In a profile of an allreduce with eight ranks on each core it was about 5% of the time,
nearly all of it cache misses after each wake-up.

The light main job's median step, as the median of seven alternating runs in each of two noisy sittings. The first sitting did not yet have the quiet overtaking, and its row without feeders did not read in bursts.

| | first sitting | second |
|---|---|---|
| before all this | | 694 |
| no feeder is invited | 761 | 723 |
| every third (kept) | 676, and 639 with the reading of bursts | 648 |
| every second | 640 | 706 |
| every third, and the agent writes to inboxes past the cache | 615 | 667 |
| every second, likewise | 622 | 585 |
| that, with four times the window | 569 | 570 |
| MPICH | 508 | 521 |

## What lost

| Idea | Result |
|---|---|
| Prefetching the lines of a ring before a copy, for reading or for writing; `rep movsb`; prefetching the next packet | No gain in a test of the copy alone, and none in the job. |
| Non-temporal stores for the agent's copy into an inbox | In the test of the copy, 0.57 µs against 1.3 between caches, but against 0.33 within one, and a small loss on a newer EPYC. In the job about 3% (see above), which is within the noise, for code that suits one processor. |
| A window of four times the size | Perhaps 5% (see above), for 8 MiB of the kernel's memory in each rank. |
| The agent yields to the rank whose core it has borrowed in every turn | 695 µs against 685. |
| A quarter as many acknowledgements, and four times the standing credit | With 32 as 4, 684 against 685. |
| Four times the standing credit, with 16 ranks as 16 nodes | 880 against 944, since the busiest sender no longer waits for credit. It is a real gain, but all of that credit can be in flight at an overflow, and [doubles what is resent](collector-intake.md#what-flow-control-still-needs). |
| Only waits that outlast the whole spin count against spinning, so that idle agents keep spinning | With 16 as 16, 971 against 976. |
| A slow yield counts as a lost time slice only if the thread was preempted, to tell a busy host from a busy neighbour | No difference, even while ranks were stopped for 3 ms at a time. |
| Threads in the agent for `recv` and `send` | Not built. Each byte would cross between two more caches, which is the cost that we wanted to spread, and each thread would need a waiting rank's core. |

## What is left

[The last sitting](#the-last-sitting) has the figures. The light main job gained about a sixth, and is still well behind MPICH.
With 16 ranks as 16 nodes the job may have lost 3%.

With 512 ranks as 64 nodes, 44% of the processor time is the program's own, 31% the agents' (two thirds of it in the kernel), and 24% Sluice's and the kernel's within the ranks. No single
function of ours has over 5%. Twice Open MPI's rate would need nearly all of that to go.

On a host that took two cores' worth of time away, single runs of the light main job fell to 1,200 to 1,500 µs a step, while MPICH stayed near 500. We suspect that ranks then
stop spinning and wake slowly, but the two changes to the spin that are listed above were never measured in such a minute.

## The last sitting

These rows compare `6c8d329` with `1f5ca5b`, which has these changes.
They come from one sitting, with three to nine alternating runs each, shorter than those of `make bench`. A cell is the median, with the worst run in brackets.
The only peer was MPICH, bound to cores and with no rendezvous. **The host was busy during the first row,** which hurt Sluice far more than MPICH.

| case | unit | `6c8d329` | `1f5ca5b` | MPICH | speed ratio | target | met |
| --- | --- | --- | --- | --- | --- | --- | --- |
| light main job with halos of 16 KiB, 32 ranks as 4 nodes | µs a step | 920 (2,098) | 775 (2,542) | 581 (814) | 0.75x | 1x | **no** |
| a solver's step, 32 ranks as 4 nodes | µs | 328 (334) | 302 (313) | 319 (321) | 1.06x | 1x | yes |
| allreduce of 8 B, 32 ranks as 4 nodes | µs | 42.9 (46.4) | 27.2 (28.4) | 36.5 (42) | 1.34x | 1x | yes |
| main job, 16 ranks as 16 nodes | µs a step | 1,007 (1,054) | 1,035 (1,159) | 864 (975) | 0.83x | 1x | **no** |
| main job, 16 ranks on one node | µs a step | 583 (608) | 572 (577) | 560 (588) | 0.98x | 0.95x | yes |
| main job, 512 ranks as 64 nodes | ms a step | 22.3 (22.3) | 22.0 (22.3) | – | | 2x | **no**, unchanged |
| allreduce of 8 B, 512 ranks as 64 nodes | µs | 2,169 (2,227) | 2,156 (2,190) | – | | 2x | **no**, unchanged |
| intake after an overflow, 512 ranks as 64 nodes | MB/s | 3,488 (3,376) | 3,475 (3,451) | – | | | |
| the median recovery in that job | ms | 3.04 (3.29) | 3.04 (3.1) | – | | | |
| the median recovery, 32 ranks as 4 nodes whose senders compute | ms | 2.3 (3.04) | 2.4 (2.7) | – | | | |

With 16 ranks as 16 nodes the newer commit was 3% slower. The runs overlap, but an earlier, much noisier sitting pointed the same way, and the cause is not known.
[The performance page](speed-at-the-release.md) has later figures.
