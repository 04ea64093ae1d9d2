# A recovery that does not wait for the slowest machine

**Problem.** On 1,000 busy machines a recovery took 94 ms at the median, and 44% took over 100 ms
([a-thousand-machines](a-thousand-machines.md)). Busy virtual machines freeze for 40 to 100 ms at random, and the
recovery waited for the slowest of them twice: for its confirmation of the stop, and for its resume. One frozen
machine that had sent nothing held 127 others for 1.8 s. No tuning could mend that.

A model fitted to those recoveries had compared nine designs. It chose two trees, a drain that is confirmed link by
link, and a fence for the few machines that stay silent. [The protocol](../docs/protocol.md#recovery) describes what was
built. This entry says where that differs from the plan, and what the real machines showed.

## How to confirm the drain

The old drain was one sum over the job, of packets sent less packets received. A sum cannot leave anybody out, so
it had to go. We weighed four replacements on paper.

| Option | Why not, or why |
|---|---|
| The sum, with a vector of what each machine has exchanged with each other one, so that the root can subtract a silent machine | It needs no new messages on the data links. But it cannot say *which* link is slow, and slow links are as common as frozen machines: the runs below fenced more links than machines. |
| An acknowledgement for each flow, from end to end | Relays need no state. But one slow link into a collector leaves 31 flows open, which is more than may be fenced, and the acknowledgement takes an extra hop through the busiest machine. |
| An acknowledgement for each link; a relay that has reported *withholds* its acknowledgement until the next hop has given its own (the plan) | A counter-example rules it out. Let a relay confirm, and then be handed a packet for a frozen machine. The source's link to the healthy relay stays open for as long as the freeze. That is a second name, and with under 100 machines only one is allowed, so the job waits. |
| **An acknowledgement for each link, which names the next links that still hold the source's packets** | The source then lists the link *into the frozen machine*, which is covered by that machine's name. Each report also stays true for ever, so the roots can use any report from either tree. |

A second case was missing from the plan. A relay that freezes just *after* it has confirmed is not silent, and leaves
up to 31 links open. A root therefore names a machine in place of the open links that meet there.

## What else changed from the plan

- **No alert record.** The alert is the overflowed machine's first report. Any record with a new epoch stops its
  receiver, acknowledgements included. The collector must acknowledge its relays anyway, and they their sources, so the
  stop reaches the senders of a burst in two hops at no cost.
- **The roots report to each other.** The plan had each root's children report to both roots, which doubles a root's
  work. One link between the roots gives each the same evidence, a hop later.
- **An overflow on a fenced machine starts another recovery.** Otherwise a machine that wakes with old resumes waiting
  in its sockets would take one of those for the answer to an overflow that came after it.
- **The time is asked for afterwards.** The old method timed the records of the recovery itself. With a frozen parent,
  every one of those waits in a socket for the whole freeze, so its healthy children would seem to have resumed 9 s late.
  Now a parent asks its children when it is awake. Our first version used *only* that later round trip, and an old unit
  test failed it: a link that turned slow after the resume added 1.8 s. So the recovery's own stop and report are
  used as well, whichever is tighter.
- **The next recovery does not wait for the last one's timing.** That wait was a large part of the time in storms.

## On 256 real machines

One-core virtual machines with four ranks each, all computing, and the 64 MiB pool. The three rules ran in turn on
the same machines, at 0ab9302 and c007d4c. Times are in ms. The raw results are in `bench/results/2027-01-04-256-fence.jsonl`.

| | recoveries | p50 | max | over 100 | strict time: p50, max, over 100 | machines + links fenced |
|---|---|---|---|---|---|---|
| incast, old (f397937) | 48 | 67 | 146 | 10 (21%) | the same | |
| incast, `--recovery strict` | 24 | 54 | 145 | 4 (17%) | 54, 153, 5 | |
| **incast, new** | 99 | 50 | 142 | 8 (8%) | 51, 142, 13 | 66 + 96 |
| storm, old | 25 | 71 | 223 | 4 (16%) | the same | |
| storm, `--recovery strict` | 11 | 70 | 206 | 3 (27%) | 70, 206, 3 | |
| **storm, new** | 68 | 53 | 198 | 3 (4%) | 57, 198, 4 | 119 + 81 |

The strict time has the old definition, so the gain is in that column: 67 to 51 and 71 to 57. In one of the two
incast turns the old rule was as quick as the new (53 against 50), so read the medians as a gain of about a fifth, with wide
error. Storms resent 2.5 to 2.7%. The [stopwatch](stopwatch.md) found the report below its lower bound in none of 18 rounds.

With one machine paused for 9 s across an overflow, the others were held for 62 ms in one try and **127 ms** in the other.
With 32 ranks a core on 128 machines the median is still over the bar: 108 ms against 116 for the old rule, and half of
it passes before the alert has reached a root.

## Why some still take over 100 ms

The model expected the rest to come from the collector's own machine. **On this cluster that was a wrong guess.**
We had every machine log its stops and its late timers, and the roots log whom they were waiting for, over 50 recoveries.
In 37 of them at most one machine's timer was over 15 ms late. In five, **24 to 54 of the 256 machines stalled at once**, each for 35 to 65
ms. Those took 99 to 141 ms, and the only other one over 100 ms had 13 such machines. A fence may take five. The guests show much stolen time, so we take it that
the hosts run short of cores when all their guests compute. The collector's own stalls made four more recoveries take
longer than usual, but none of them over 100 ms.

Remedies, each tried twice for 50 recoveries, in turn, with a smaller burst than above:

| | p50 | p90 | mean | over 100, of 100 | strict: mean, over 100 |
|---|---|---|---|---|---|
| old | 64 | 125 | 73 | 18 | 73, 18 |
| new, with a freeze timer of 20 ms | 59 | 114 | 67 | 11 | 72, 17 |
| **a timer of 4 ms** | 52 | 105 | 58 | 10 | 64, 16 |
| that, and the collector lends 128 KiB in place of 512 while its last slots fill | 49 | 92 | 58 | 7 | 62, 12 |
| that timer, and a real-time agent | 54 | 91 | 58 | 7 | 61, 10 |
| that timer, and ranks suspended with SIGSTOP during the stop | 45 | 72 | 50 | **1** | 51, 1 |

- **The finer timer** makes nothing faster. It proves freezes of 24 to 40 ms that the coarse one missed, and P3 leaves those out.
  We kept it for the time that a machine is stopped. At other times the timer is 50 ms: at 20 it took an idle
  process over the 1% of a core that we allow, on a busy host.
- **Pacing the collector** and **a real-time agent** are within the noise, and the second made steps a fifth longer.
- **Fencing sooner**, after 12 ms in place of 25, fenced twice as many and gained nothing: p50 54 against 50, in a separate pair of runs.
  A machine that is merely slow is still the last to resume, and is not excused.
- **Suspending the ranks is the one remedy that worked,** although an earlier trial with the old recovery had shown no clear gain.
  It fits the explanation: the hosts get their cores back within milliseconds of the stop.

**We did not keep the suspension.** The SIGCONT at each resume would also wake a rank that its user, a debugger or the scheduler had
stopped meanwhile. And after any stop signal, `epoll_wait`, `sigtimedwait` and socket calls with a timeout fail with EINTR,
which a correct program need not expect of its MPI library. Both can do harm on any cluster, while the gain needs
hosts that are short of cores. The trial is in the history, as the commit "Try suspending the ranks while the job is stopped" and its revert.

So the fence removes the wait for *a few* frozen machines, which is what it promises. It does not bring every recovery
under 100 ms on this cluster, and [it did not on 1,000 machines either](second-thousand.md).

## What it costs

Without stalls it is slightly slower than the old recovery, because the collector has to acknowledge each of its links:
15 to 19 ms against 13 to 14 in the cost model at 1,000 machines. The trees carry twice as many records, and
a machine sends one more for each link on which it has received data. The
second tree adds one link to a leaf, and 17 to an interior machine. Each packet carries 8 more bytes.
