# Starting on a cold network

**Problem.** Ten of eleven starts on [a thousand machines](a-thousand-machines.md) failed. That network sets up a
tunnel between two machines when it is first used, and forgets it after half a minute without a packet. A first
packet could take seconds, and some machines opened no path for a minute. A link had 25 s to come up.

We made it worse ourselves. Every machine dialled all its 62 or more neighbours at once, and treated a dial without an
answer as [a cut whose end must be caught within milliseconds](link-redial.md): it dialled again every 250 ms, with probes in
between. In the model below that came to 10.6 million dials in 25 s, with up to 474 unanswered on one machine.

## The model

`tests/unit/link/cold_network.h` runs the real protocol of every machine on a virtual clock. A machine that is setting up
k paths takes 0.1 k (1 + k/8) s for each. That is a guess, fitted to two observations: sixty at once took about a minute, and
four a second went through. So it can show that a design avoids a storm, but not which constant is best on a real network.

| 1,000 machines, 31,469 paths | Start | Dials |
|---|---|---|
| before | failed at 25 s, with 28 paths open | 10,582,671 |
| patient, one dial at a time on each link, but all links at once | 86 s | 398,416 |
| 8 recent first dials on each machine, 16 in all | 51 s | 70,712 |
| **4 recent, 16 in all** | **38 s** | **36,280** |
| 4 in all | 35 s | 34,802 |
| 2 recent, 16 in all | 31 s | 33,044 |
| 1 recent, 16 in all | 22 s | 32,252 |

The model rewards the smallest window, because it has no delay that paths can wait out side by side. If a path takes 2 s
whatever the load, a window of 1 needs a minute and one of 4 needs 16 s. Four is the compromise.

On a warm network it costs nothing that we could measure. A job of 512 local nodes that only starts, sums and ends took 0.74 s
at 609a781 and 0.71 s at a7df713, with 8.8 and 8.7 s of processor time. Those are medians of seven alternating runs on a busy
32-core host, which ranged from 0.6 to 1.3 s.

## Choices

- **A window, not a rate.** Four paths a second had worked by hand, but would add 8 s or more to every large start on
  a warm network. A window follows the network's own pace. A place is freed when the peer's kernel answers, so a busy
  agent holds nobody up.
- **A slow dial keeps its place.** Giving it up would not stop the network's work on that path, and by its next turn
  the path might have gone cold again. Instead it stops counting as recent after 5 s, so that four closed paths do not block the rest.
- **All standing links before the job runs.** Opening them on need would start sooner, but the first recovery would then wait
  seconds for a path.
- **One deadline.** Until the job runs no silence is fatal before `--join-timeout`, on links that are up as well, since a
  tunnel that is swamped delays those too. The default grows with the job, to 310 s for 1,000 machines. The price is that a
  machine that loses power during the start is noticed only then. An agent that dies is still noticed after 10.9 s, because its
  kernel refuses connections, which no slow network does.
- **Machine 0 says who is awaited,** from the digests that climb the tree once a second anyway. A line from every
  machine would be 1,000 lines where they share one standard error.

## The join

A guest hung up on a call after 5 s, so a network that always took longer could never be joined. The limit now doubles, up
to 20 s, each time that all of machine 0's addresses have gone unanswered. First calls are not spread out: to matter for
1,000 paths to one host, the spread would have to be tens of seconds, on warm networks too.

## Links that go cold later

Idle links already sent a keep-alive every 12 s, but only while their connection worked. One that had been reset, or that a
firewall had forgotten, was left so until its next record, which might be a recovery's. An idle link that has heard nothing for
15 s now dials, one dial at a time. That silence is never a reason to end the job.

A direct link between a heavy pair is opened while the job runs, and it too had 25 s. So a slow path could kill a healthy job
for the sake of a short cut. Such a link now has no deadline, and its traffic stays with the relay meanwhile.

## What went wrong

- **Machines that learn late.** At first each machine gave up its patience when the start's fan-out reached it, and its ranks
  began to run at the same moment. The simulator cut a machine off just ahead of that fan-out. Ranks elsewhere were running, and
  its own would have waited minutes for their error. There is now a second wave, and `MPI_Init` returns only when every machine has confirmed
  the first. A cut during the first wave can still cost the whole timeout, but then no rank has run.
- **The peer that was lost was the only one not told the verdict.** After a one-way cut it could hear, yet it had to
  wait for a silence of its own. That had fitted into 30 s before, and no longer did at the start. It is now told.
- **The idle end replaced a connection that the busy end was deliberately leaving alone,** on a path that drops long packets.
  A hello from the peer now counts as hearing from it, for this purpose only.

## On the real network

Five starts of five succeeded on 1,000 machines, in 2.0 to 2.7 s, with no paths opened beforehand. But that network was
in a better state than the one that had failed, so the patience was hardly needed. It was needed once, on 256 machines, where
one new machine could be reached by only some of the others. That start took 41 s, named the machine every 15 s, and succeeded.
The next one was still waiting for a single link of the same machine after 30 s, and we replaced the machine. A start still needs every standing link, even one whose
traffic could take another relay.
