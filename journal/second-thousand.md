# The second run on a thousand machines

[The first release's page on scale](scale-at-the-release.md) has the figures of this run, at 269f95e. This entry has what we expected, what we tried beside the
defaults, and where we were wrong. The cluster grew from 256 machines to 1,000 in three steps, and we used the waits for trials on the
machines that were already up. Only ten minutes were left for all 1,000, which is why the old rule got two turns of the incast and one of the storm.

## The slow recoveries are slow after the decision

[On 256 machines](fence.md#why-some-still-take-over-100-ms) the slow recoveries had waited for more silent machines than a fence may take. We
expected the same here, and the model had expected the collector's own stalls. **Both guesses were wrong.** A fence may take 20 names at this
size, and that was enough: in 14 of the 15 slow recoveries a root had decided to resume within 55 ms. The collector caused only the remaining one.

Our next guess was that the last machine had a frozen ancestor in both trees, which a third path for the resume would cure. The reports speak against that too. We looked at all 27
slow recoveries of the incasts and the stopwatch on 512, 768 and 1,000 machines. In 16 the last machine was itself in the fence, and in three of those no other machine was.
So the trees above it were answering while it was not. Yet its own timer had been at most 11 ms late, and so P3 counts it as running.

Two explanations remain, and the records cannot tell them apart.

- Its network stalled while its core ran. No protocol can bring it a resume then.
- It froze, and its timer did not prove that. Outside a stop the timer fires every 50 ms, so a freeze of under 70 ms can go unproved. The
  stopwatch's real-time thread excused 105 machines in the 13 rounds in which the report excused 10, which points this way.

A finer timer for a short while after each burst would settle it. It would change only who is counted, and make no machine resume sooner, so we have not built it without machines to try it on.

## Trials of the recovery

All are incasts, in turn with the default on the same machines. Times are in ms.

| | machines | recoveries | p50 | max | over 100 | strict: p50, max, over 100 |
|---|---|---|---|---|---|---|
| default, radix 16 | 512 | 86 | 56 | 137 | 4 | 56, 142, 10 |
| radix 32 | 512 | 43 | 57 | 73 | 0 | 60, 147, 7 |
| ranks suspended during the stop | 512 | 42 | **49** | **62** | **0** | 49, 62, 0 |
| default, radix 16 | 768 | 129 | 59 | 143 | 5 | 62, 149, 26 |
| radix 32 | 768 | 65 | 67 | 125 | 2 | 70, 150, 13 |

Radix 32 saves a level, and on bare sockets it is the quickest. Its clean result on 512 machines did not repeat on 768, where it was 8 ms slower at the median, so we kept 16.

Suspending the ranks with SIGSTOP removed the tail once more, in the strict time as well, and it fenced a sixth as many machines in each recovery. So the stalls come from hosts whose guests all
compute at once. [Our reasons for not keeping it](fence.md#why-some-still-take-over-100-ms) stand: it can undo a user's own stop, and it makes system calls
of correct programs fail. It is the only known way to meet P3 on machines like these.

## The main job did not get faster

[The model of the collector](collector-intake.md) had promised 1.16 to 1.38 times the speed of f397937, from fewer and larger packets. On 512 machines
we measured 0.89 to 0.99, and on 256 it was 0.96 to 1.01. The model charges for each frame, whereas these tunnels cut a frame into small packets and pay for each of those. We had noted that
risk, and underrated it.

A profile of the collector's machine, four seconds of each build, says where its core goes:

| | the tunnels | the agent | the ranks, with the job's own checks | idle |
|---|---|---|---|---|
| 269f95e | 64% | 12% | 6% | 14% |
| f397937 | 71% | 13% | 8% | 4% |

So removing every copy and thread of ours could gain a quarter at most. A third of the tunnels' share is the kernel's search through the list of open tunnels, which is long on machine 0 just after the join.
That is why we added the case with the collector on the last machine. It was no faster there, though.

The idle time is ours. The new code lends a link a whole batch at once, and waits until the budget has room for one, so it probably keeps less on its way than the old code did. We tried four changes, each three times in turn. They are in the history, as the commit
"Try other credit limits and an agent that does not preempt" and its revert.

| a step, ms | turn 1 | turn 2 | turn 3 | mean |
|---|---|---|---|---|
| f397937 | 704 | 712 | 727 | 714 |
| 269f95e, which lends 4 MiB | 708 | 732 | 800 | 747 |
| **8 MiB of loans** | 598 | 645 | 711 | **651** |
| 16 MiB of loans, and 2 MiB for each link | 720 | 697 | 672 | 696 |
| 256 KiB for each link, so small batches | 735 | 748 | 727 | 737 |
| an agent that does not preempt its ranks (`SCHED_BATCH`) | 771 | 768 | 760 | 766 |

**We chose 8 MiB** (f9526d8), while every pool of the machine has 16 MiB free, which was so throughout these runs. Nearer to an overflow the limits stay at 2 MiB and 512 KiB, so the incast and the storm above are not affected.
The evidence is thin: it is the best of four trials, and a turn varies by 6%. The model even calls it a loss, 576 ms against 449, but the model has just been wrong about this very job.

| What it costs | 4 MiB | 8 MiB |
|---|---|---|
| the largest agent on 512 machines, MiB | 27 to 28 | 31 to 32 |
| resent after a flood at an empty pool, 256 ranks as 64 local nodes | 1.0, 0.8, 0.8% | 0.4, 1.2, 0.9% |
| a recovery after such a flood, on 1,000 modelled machines | 14.7 ms | 15.2 ms |
| the main job's step on one host, 512 ranks as 64 nodes: median and range of five alternating runs, ms | 21.3 (20.7 to 22.5) | 21.5 (21.2 to 36.5) |
| the same with 32 ranks as 4 nodes | 0.96 (0.91 to 3.5) | 0.91 (0.90 to 2.5) |

The worst of those runs came in a minute in which the host took cores away.

One cost is not measured. If one collector overflows while another is taking in a burst with room to spare, the second has 4 MiB more to drain, which is 27 ms on this network.
A fence can name that machine after 25 ms.

## A false trail

Before the large run we emulated 512 agents on 32 machines, and the collector's TCP counters showed 11,000 packets a step where the model had 860. That looked like a
large gain to be had. But the tunnels are TCP too, and the counters included them. The sockets of our own links showed 44 KB for each packet.
