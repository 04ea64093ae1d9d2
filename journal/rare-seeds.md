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

## What was left

**Seed 149607863,** the one in 60 million of the first row, survives a cut of 11.5 s. UDP is blocked, and 2 ms before the cut a stall of 954 ms had split a frame on its way to the machine
that must judge. That is a sign of congestion, and [without datagrams a fault cannot then be timed](link-fine-points.md). [The limits](../docs/limits.md#failure) allow this, and the checker does not.

We changed neither. A link could disregard a lone sign, but [a like change](bugs/congestion-elsewhere-forgives-a-cut.md) once ended healthy jobs, which is worse. And to excuse the case in the checker would
also excuse some of the 11,088 like it that do fail as they must. It was fixed in the second search.

## The second search

[The last check](promises-checked.md#the-last-check) failed 5 of 4.6 million seeds, and put three of them down to the limits or the checker. All five were faults of the runtime.
No check was changed, and each rule has a unit test that fails without it. We found the causes by printing a link's clocks at each of its turns.

| Seeds | Cause | Rule |
|---|---|---|
| 53935683: a healthy job fails after four cuts | In a start, a pong ended the link's haste just as it showed that a new connection was needed. The link waited 5 s for a dial that the cut had dropped, and missed the gap. | A dial that a ping has overtaken is repeated at once, in haste or not. |
| 51382274: an error after 30.09 s | A short cut kept an idle path idle for 10.3 s after it was cut for good. A hello that told of old bytes had also kept a dead connection for 0.6 s. | A hello counts as an answer. And see below. |
| 53561731: an error after 35.7 s | A frame from a machine that had left came after 19.6 s, and passed for proof of life. | No frame clears a suspect, on any link. |
| 54298818 and 82577857: the cause is lost | The wait of 3 s for a failure's reason was fixed before the congestion had shown. In the second seed only a round trip of 0.25 s showed it. | The wait is 10.9 s if a sign comes meanwhile, or if answers take over 10 ms. |
| 53298101: the last agent exits 2 s late | It left time for a slow handshake that had already ended. | A machine that is leaving, and has neither a connection nor a dial, dials at the usual pace. |
| 149607863: a cut of 11.5 s is survived | See above. | Signs that last under a second do not keep dials from timing a fault, if answers were prompt both before and after it. |

**The idle path.** The first rule alone cured 51382274. But of 6,251 seeds like it, drawn from 40 million, five had failed and still did: the job had simply needed the path later.
In dd810c93 the 20 s counted from a missed keep-alive, if that left the message 10.9 s, and keep-alives came every 8 s and not 12. That cured those seeds, **but we took it out again.**
On real processes it ended 2 of 16 healthy jobs in which such a path was cut for 9.3 s, sound for 0.7 s, and then cut for 15.2 s by two short faults. The keep-alive that the first cut had lost
waited for TCP's back-off, so nothing tried the path in the gap. Losing a healthy job is worse than a late error, so [the limits](../docs/limits.md#failure) keep their row, and about one seed in eight million still fails.
At 2ac3aca9, 79865073, 87616773 and 92787943 do. The simulator draws no such chain of three faults, so it had passed the rule. It might be safe if an idle link pinged once a keep-alive is late, which was not tried.
We did not make a missed keep-alive fatal by itself. That would end jobs that never need the path, and every idle link would have to ping a paused machine.

That has [since been built](bugs/idle-path-cut-told-late.md), with the pings, and the three seeds pass.

**A rule that lost.** Disregarding a lone sign whenever the answer after the cut was prompt ended a healthy job, in 1 of 19,614 seeds with congestion, no UDP and a fault of 9.5 s (64379628).
There the congestion had ended during the cut. Hence the prompt answer before it.

**Seed 98785219 failed,** one in 100 million, and there the checker was wrong. The path between machines 3 and 6 is cut for good, but they have no link. One dial for a connection between ranks meets the cut, and the ranks do without it.
The job ends well after 65 s, since its large messages move at 36 KB/s between two other machines. The checker gave every job 30 s after such a cut to end or fail, although P6 asks no job to hurry.
It now does that only if either machine has a link to the other, or wants one. Otherwise the job counts as healthy after those 30 s, so it may neither fail nor hang, and a link that is opened later starts the 30 s anew.
`test_a_slow_job_ends_well_beside_a_cut_that_no_link_meets` runs the seed.

**What was run.** None of these seeds failed, all from 60000000 up: 778,030 of any kind, 89,369 with congestion, and 43,737 with the mixes of faults above. They ran while the rule of the missed keep-alive was still in.

## The cost of a seed

Five million seeds in 35 minutes of 16 cores allow 6.7 ms each. A seed took 5.0 ms on a quiet core, and 7.1 on a crowded host. The profile is flat: BLAKE2b, for the real handshakes and pings, has 9 to 11%,
the allocator 8%, the heap of events 8% and the check of matching 3 to 4%. The 36% of the seeds that have a long fault take about two thirds of the events.

The first fix above removes 8% of all events. `0751043d` keeps the events' functions out of the heap, which takes its share from 7.8 to 5.1%, and makes the check of matching and the payloads cheaper.
Side by side on a host with every core busy, three runs of 1,500 seeds took 7.8 to 8.0 ms a seed before, 7.2 to 7.9 with the fixes, and 5.4 to 7.3 with that commit, so its own gain is within the noise.
Five million seeds thus need about 25 minutes of 16 quiet cores, and 38 beside other work.
Larger thresholds and caches for `malloc` gained nothing that we could tell from the noise. A cheaper stand-in for the hash would no longer be the shipped code.
