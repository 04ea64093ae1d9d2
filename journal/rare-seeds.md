# The seeds that failed once in a million

**The problem.** [The check of `148cf19c`](promises-checked.md) ran 2.85 million seeds, and 14 failed. It blamed the checker for twelve and a limit for one, and left one open.
All 14 were faults of the runtime. No check was changed. Each fix has a unit test that fails without it.

| Seeds | Cause | Fix |
|---|---|---|
| 10091024 and 11 more: "busy, but gets nowhere" | A closed lane waits for its far end's `kLaneEnd`. The agent kept looking at it on a timer, 100 times a second with the shipped limits, for the 11 to 20 s that it takes to give a machine up. | `a1446d5e`: no timer for what a record or a resume will announce. Those seeds now take at most 186,000 events, and not over a million. |
| 20482423: a healthy job fails with "took no data for 33.0 s" | In a slow start, machine 0 opened a link to check in with machine 4. The start ended before that link was up, so nobody needed it, and it rightly dialled only every 10 s. But it counted all that time as a stall. When it did connect, it was lost in the same turn. | `8d3d9a35`: a stall counts from the first connection. |
| 10144576: a cut of 11.5 s is survived | A stall had split a frame, so one leaf believed in congestion. After the cut, old bytes came before any answer, and the link took them for a reason why its question had been put off. It told the job of an outage of 10 s, which excused all ten of the root's silences. | `8a82c203`: a link tells of no short outage for a silence that it has itself found over the limit. |
| 32839790 and 33450079, which are new: a healthy job fails with "was silent for 23.0 s" | Three cuts in a start. There a link pings only after 5 s of silence. In each gap an old frame restarted those 5 s, but was no proof of life, so the deadline ran on. | `d58f395e`: the 5 s count from the last proof, as the deadline does. |

**Wrong guesses.** For 20482423 we looked for a link that failed to redial, and the limits said that a gap of 120 ms could be too short. The slow dials were harmless, and the successful one was fatal.

## Finding such seeds with few cores

A seed's faults are drawn in microseconds, and running it takes milliseconds. So a private copy of the simulator skipped all seeds but those with a given mix of faults. The runs are the real ones, and so are the rates.

| Only seeds with | Range | Run | Failed | Code |
|---|---|---|---|---|
| a fatal outage that heals, a stall of 0.4 to 2 s, and no UDP | 60 million from 100000000 | 11,089 | 1 | the first two fixes |
| congestion and a cut of 8 to 9.5 s, where the third fix could end a healthy job | 8 million from 30000000 | 17,922 | 0 | three fixes |
| repeated outages of over 3 s from a dial | 10 million from 30000000 | 26,332 | the 2 new ones | three fixes |
| the same | 3 million from 40000000 | 7,708 | 0 | all four |
| repeated outages of over 3 s | a million from 40000000 | 28,998 | 0 | all four |
| congestion | 400,000 from 41000000 | 8,052 | 0 | all four |
| any faults | from 30000000 | 600,000 | 0 | three fixes |
| any faults | three ranges from 42000000 | 150,000 | 0 | all four |

## What still fails

**Seed 149607863,** the one in 60 million of the first row, survives a cut of 11.5 s. UDP is blocked, and 2 ms before the cut a stall of 954 ms had split a frame on its way to the machine
that must judge. That is a sign of congestion, and [without datagrams a fault cannot then be timed](link-fine-points.md). [The limits](../docs/limits.md#failure) allow this, and the checker does not.

We changed neither. A link could disregard a lone sign, but [a like change](bugs/congestion-elsewhere-forgives-a-cut.md) once ended healthy jobs, which is worse. And to excuse the case in the checker would
also excuse some of the 11,088 like it that do fail as they must.

## The cost of a seed

Five million seeds in 35 minutes of 16 cores allow 6.7 ms each. A seed took 5.0 ms on a quiet core, and 7.1 on a crowded host. The profile is flat: BLAKE2b, for the real handshakes and pings, has 9 to 11%,
the allocator 8%, the heap of events 8% and the check of matching 3 to 4%. The 36% of the seeds that have a long fault take about two thirds of the events.

The first fix above removes 8% of all events. `0751043d` keeps the events' functions out of the heap, which takes its share from 7.8 to 5.1%, and makes the check of matching and the payloads cheaper.
Side by side on a host with every core busy, three runs of 1,500 seeds took 7.8 to 8.0 ms a seed before, 7.2 to 7.9 with the fixes, and 5.4 to 7.3 with that commit, so its own gain is within the noise.
Five million seeds thus need about 25 minutes of 16 quiet cores, and 38 beside other work.
Larger thresholds and caches for `malloc` gained nothing that we could tell from the noise. A cheaper stand-in for the hash would no longer be the shipped code.
