# What stops recoveries on a thousand machines

## The questions

One host has no tunnels and no stalls, so these need real machines. On 256, the fewest on which slow recoveries are common:

1. When a machine hears nothing for 100 ms, are its packets held inside it, behind its computing ranks, or outside?
2. If inside: do longer time slices for the ranks help? Since Linux 6.12 they let every other thread preempt a rank.

On 1,000, since that is the size that P3 names, and the trees have a third level only above 273:

3. How long do 300 recoveries take, beside bare sockets, beside ranks that do not compute, and with every timeout of the drain shortened?
4. Do a storm, a pause of 9 s, a kill and a cut end as promised?

**Questions 3 and 4 are still open.** We asked for 1,000 machines with `a0bd8857` ready, and were refused, since no cluster of over 500 was available. We did not run on 500:
it would have said little more than [the 400 of the third run](third-thousand.md), which also had three levels.

## Each target, and what stops it

| Target | Best evidence | What stops it |
|---|---|---|
| 300 recoveries on 1,000 machines | not run; [the first release](scale-at-the-release.md) had 224 there | The machines were refused twice. |
| none over 100 ms | **missed:** 13 of 364 on 400 machines, and 1 of 204 on 256 | One machine's network stalls while its core runs. It counts, and nothing can bring it the resume. On the 256, idle bare sockets missed as often. |
| a median under 50 ms | **missed:** 59 on 400, with ten ranks a core. On 256 it was 54 in one sitting and 45 in this one, with the same protocol | Some machine is stalled in nearly every recovery, and is waited for twice. See below. |
| a storm, a pause, a kill and a cut on 1,000 | not run. On 400 all ended rightly, and 1 of the storm's 129 recoveries was over | as in the first row |

## On 256 machines

Each had one core and about four ranks, and the job was the series' incast. The rules took two turns of 18 recoveries each, so read 5 ms as noise. Times are in ms, and all digests of a length agreed.
The code is that of `1a703c32` before its rebase, with throw-away switches. The raw results are in `bench/results/earlier/2027-01-08-256-second-trials.jsonl`.

| | recoveries | median | longest | over 100 | alert + drain + resume | median step of each turn |
|---|---|---|---|---|---|---|
| as it is | 36 | 43 | 119 | 1 | 4 + 25 + 16 | 585, 588 |
| the same, alone afterwards | 168 | 46 | 97 | 0 | 5 + 25 + 15 | |
| ranks with time slices of 20 ms | 36 | 51 | 76 | 0 | 6 + 25 + 22 | 599, 600 |
| that, and `SCHED_BATCH` | 36 | 47 | 100 | 1 | 6 + 25 + 16 | 605, 624 |
| ranks in `SCHED_IDLE` | 37 | 42 | 75 | 0 | 5 + 25 + 14 | 671, 713 |
| reports after 6 ms, 2 more for each level, and updates every 1; not 8, 4 and 2 | 36 | 46 | 88 | 0 | 5 + 26 + 15 | 591, 625 |
| *a bound:* ranks that do not compute at all | 36 | 35 | 129 | 1 | 4 + 21 + 11 | 610, 596 |
| *the floor:* two waves on bare sockets, idle | 300 | 27 | 134 | 2 | | |

**Nothing gained, so nothing was changed.** We had guessed that a rank's slice keeps the tunnel's thread waiting. But even ranks that give way to everything gain only 1 to 4 ms, for steps that are 18% longer.
Ranks that never compute gain 8 to 11 ms, which bounds any pause or priority, and they still had the longest recovery.

## Where a silent machine's packets wait

An agent that had been stopped for 50 ms read its machine's counters every 10 ms, and kept them if the stop lasted over 90. Seven did. In six, the agent itself missed its readings for 25 ms or more, so it was not running.
The seventh was the recovery of 129 ms, in which no rank computed:

| ms after its stop | interrupts of the virtual device that carries the tunnel | packets that the tunnel took from us | packets that it gave us |
|---|---|---|---|
| 55 to 72 | 0 | 2 | 0 |
| 72 to 86 | 0 | 0 | 0 |
| 86 to 107 | 4 | 3 | 5 |

The tunnel's thread ran, and the device neither brought anything nor confirmed what it was given. **So these packets were held outside the machine.** That is one case, and the third run's eleven silences were not traced.
A third tree or a repeated resume would wait at the same device. Only leaving that machine out of the time, or letting it resume by a timer, would bring such a recovery under 100 ms, and P3 forbids both.

## The roofline of the median

| ms | alert | drain | resume | in all |
|---|---|---|---|---|
| the protocol on 1,000 modelled machines that never stall (`time_incast --machines 1000`), as reported | 6 | 7 | 6 | 19, and truly 15 |
| 256 real machines, 204 recoveries | 5 | 25 | 15 | 45 |
| 400, in the third run | 9 | 28 | 21 | 59 |

- **The alert** is at most three hops of 2 ms. A way to the root through the grid would save one of them, which is 3% of the whole, so we did not build it.
- **The drain** took 23 ms or more in 156 of the 204, because it waits out the fence's 25 ms for a stalled machine. Quicker reports cannot change that.
  [Fencing after 12 ms](pausing-ranks.md#on-256-machines) gained only 3, and left half as many again out of the drain.
- **The resume** ends with the slowest machine of all. [Nine tenths have resumed](pausing-ranks.md#what-each-phase-waits-for) after the model's 6 ms.

So 19 ms are ours, and the other 26 to 40 are stalls. On the 400, bare sockets took 30 ms when idle and 71 beside four busy loops.
