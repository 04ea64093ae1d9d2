# How ranks and agents wait when cores are shared

**Problem.** The main job with 512 ranks as 64 local nodes on 32 cores took 24.8 ms a step, against
Open MPI's 26.5. The aim is twice Open MPI's rate. The job's arithmetic alone is 6.4 ms a core.

**Where the time goes** (a quiet 32-core AMD EPYC virtual machine; p50 step in ms):

| Job | Step |
|---|---|
| no results and empty halos, all 512 ranks on one node | 10.1 |
| the same as 64 nodes | 12.1 |
| with the 16 KiB halos | 14.9 |
| the whole job | 20.3 |
| the whole job with no arithmetic | 17.1 |
| the whole job on one node, with no socket at all | 17.5 |

The rows are from two sittings, between which the machine drifted by about 10%. Still, twice Open
MPI's rate is a step of about 13 ms, which is what the job takes with empty messages. Cores were idle
31% of the time. The last tenth of the ranks start 2.5 to 4 ms after the rest, and then the busiest
collector needs 5 ms more: its agent is busy 9.5 ms a step with 11 MB, a fifth of that for the MAC and
a fifth for waking others. There were 3,400 context switches and 1,800 sends a step.

**What was tried.** All of it is in commit `868e136`, behind environment variables. Mean step in ms;
the first figure of each pair is the plain build in the same sitting.

| Idea | Guess | Result |
|---|---|---|
| the agent dozes, and ranks wake it only when all of them sleep | fewer, larger packets | 19.7 → 20.3. Ranks run at different times, so sends fell by only a sixth |
| ranks yield for 50 µs, 2 ms or 20 ms before sleeping | no wake-up to pay for | 19.7 → 21.4, 23.6, 26.8. A core that yields is never idle, so it takes no work from others |
| the same, only after a short wait | helps the collector alone | 19.7 → 20.0 |
| agents poll for 50 µs | | 19.7 → 19.5 |
| agents run in real time | | 19.7 → 23.1: a packet for every message. On real machines 34 → 42 |
| agents without the short time slice, or as batch jobs | | 19.7 → 18.6; the slice stays, for the sake of recoveries |
| collectors and their agents at nice −5, or in real time | they are the serial part | 20.5 → 21.0, 22.3. The ranks queued on their cores become the stragglers |
| each node pinned to a core, or to 2, 4 or 8 | local wake-ups, warm caches | 22.3 → 23.3, 22.5, 22.0, 21.4 |
| a wider tree for the global sum | an earlier start for all | no change |
| huge pages for the rings | fewer TLB misses | perhaps 5%, within that sitting's noise, for 32 MiB resident on each node |
| a full mesh instead of relays | half the copies | 8% slower |
| standing credit of 2, 4 and 16 MiB | no round trip before a burst | 22.7, 21.4, 19.7 |
| waking a rank once for all the receives of a `Waitall` or a collective | a third fewer wake-ups | within noise |

**Kept:** the last two, the credit in a form that follows the network's rate (see
[credit-end-to-end.md](credit-end-to-end.md)); and a yield in the spin on unshared cores, because
under outside load an allreduce among spinning processes went from 41 µs to several ms. Together,
four alternating runs against the commit before, in timesteps an hour:

| | before | after | ratio of medians |
|---|---|---|---|
| 512 ranks as 64 nodes | 164,100 to 177,700 | 176,600 to 181,300 | 1.01 |
| 16 ranks as 16 nodes | 3.26 to 3.93 million | 3.34 to 3.85 million | 1.08, inside the range |

That is far less than the sweep promised. By then the faster MAC, the larger rings and the doubled
loans had landed, and they seem to have removed the same waiting.

**Wrong guesses.** I expected the waiting policy to decide this job, since Open MPI spins and Sluice
sleeps. It decides the empty collectives, and hardly touches a job that moves 52 MB a step. And when
steps of 250 ms appeared with the counted wake-up I blamed the counting. More likely it was that my
edit had dropped the urgency which `commit` returns for an overtaken cell; they have not been seen
since that was put back.

**Not tried:** threads in the agent, so that a collector's sockets are read on several cores.

## Later: an agent borrows a sleeper's core

A broadcast of 1 MiB to 32 ranks as 4 nodes took nearly twice MPICH's time. With their agents those are 36 processes
on 32 cores, so nobody spun. The cause was found by changing one thing at a time, not from a profile. EPYC; medians of three:

| | ms |
|---|---|
| as it was | 4.41 |
| everyone spins | 2.91; but in a second sitting the main job of this shape lost 9 to 26% |
| only the agents spin | 2.85 |
| a large packet wakes the agent at once | 3.49; 3.79 against 4.21 in the second sitting, and no gain once agents spin |
| a tree of two or three instead of the chain | 3.27, 3.73; a real network would pay for the extra copies |
| the whole message at once within a site | 5.37 |
| smaller reads and turns in the agent | 3.98 |

So it was the agents' sleep between pieces, at every hop. But spinning agents are not free. In single runs on a Xeon
the main job lost 10% with 8 ranks and 2 agents on 8 cores, and 25% with 2 and 2 on 2 cores.

**Kept:** if the ranks alone fit the cores, and there are 8 cores or more for each agent, an agent spins as long as one
of its ranks is asleep. That is the usual way to fill a large machine. The 8 is the least ratio at which the gain was
repeated; 4 won on 32 cores and lost on 8. Five alternating runs on the EPYC, median and worst, together with
[the idle sender's copy](large-messages.md):

| 32 ranks as 4 nodes, unless it says otherwise | before | after |
|---|---|---|
| broadcast of 1 MiB, ms | 4.37 (4.52) | 3.16 (3.73) |
| allreduce of 1 MiB, ms | 5.70 (6.17) | 5.26 (5.77) |
| allreduce of 8 B, µs | 453 (476) | 296 (316) |
| main job, million steps an hour | 1.70 (1.63) | 2.01 (1.90) |
| the same, 16 ranks as 2 nodes on 16 cores | 2.11 (1.94) | 2.61 (2.58) |
| the same, 16 ranks as 16 nodes, where the rule does not apply | 3.17 (2.27) | 3.38 (2.84) |
| 512 ranks as 64 nodes, where it does not either, thousands | 159 (151) | 159 (148) |
| a recovery while the senders compute, p50, ms | 2.5 (3.0) | 3.6 (4.0) |
| the longest of 110 such recoveries, ms | 7.7 | 12.0 |

The last two rows are the price. Probably an agent that has yielded to a computing rank waits out that rank's slice,
where one that slept would have preempted it. None of this was measured on real machines.

That rule has since been replaced: see [rank-on-every-core.md](rank-on-every-core.md).
