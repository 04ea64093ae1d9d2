# Why recoveries with lanes were slow

**Problem.** With lanes, [a recovery took 1.46 ms at the median](speed-of-the-second-release.md#the-costs) against 0.84 at `bd9037a`, and one in six took 4 to 17 ms, all of it in the drain.

**On a calm host of its own, the flood's are now no longer than `bd9037a`'s:** [with 32 ranks](#what-the-slowest-waited-for) the median is 0.80 ms against 0.89, and the longest 1.9 for both.

## The cause

We had suspected the agent's ticks and its looks at stuck lanes. It was neither. A trace of both ends showed the same in each slow drain that we read:

1. An overflow closes the collector's lanes, so they open again early in the next flood.
2. Such a lane waits at its barrier for megabytes that its flow still has. A flow sends nothing during a stop, so the lane stays blocked, and gives no credit.
3. The sender's drain then relies on TCP's acknowledgement. Nobody reads a blocked lane's socket, so the kernel delays that by two of its ticks or more, which was 8 to 16 ms.

## Options

All figures are of 16 ranks as 4 nodes on 16 cores of a shared virtual machine, in alternating runs with new seeds and every byte checked. **32 ranks were not measured again.** The job is

    main_job --collectors 1 --burst 840 --busy-factor 1 --quiet-ranks 4 --steps 15 --warmup 2 --late-every 1 --late-ms 150 --rest-ms 25

The rest gives each step a recovery of its own. These rows have 34 recoveries each, in ms.

| | median | the three longest |
|---|---|---|
| `bd9037a` | 0.46 | 0.6, 0.7, 0.7 |
| `ab0227f3` | 1.64 | 12.6, 12.8, 14.5 |
| A. At the stop, each blocked lane sends a credit, which carries the acknowledgement (`b1ed6844`) | 1.00 | 10.3, 11.3, 16.7 |
| B. A lane that is blocked during a stop closes | 1.04 | 1.6, 1.9, 4.8 |
| C. The rest of a closed lane goes to its flow only after the resume | 4.72 | 12.3, 12.7, 13.0 |
| A and C | 0.68 | 11.2, 12.0, 12.2 |
| **B and C** (`1a703c32`) | 0.68 | 1.0, 1.1, 2.0 |

- A probably misses the bytes that arrive after its credit. Answering those too would never end on a lane that is blocked both ways.
- `TCP_QUICKACK` was not tried, since we expected it to need an empty socket.
- B resends nothing more here, as these lanes would have closed on meeting the full pool. Elsewhere it can cost a lane's window.
- C saves no work. It lets the job resume while a sender's agent checks and copies its rings, so only those lanes' own ranks wait for that. Without B its median is chance, since about half of the drains were slow.

## The agents were asleep

With lanes even the resume took twice as long, and while the hypervisor was busy the median rose to 3 ms against `bd9037a`'s 0.7. At that commit the agents carry the flood, so they are awake when it overflows.
Now they sleep. In a trace of the scheduler, an agent got an idle core after some 35 µs, but one on which a rank ran often only after 0.2 to 1.8 ms.

So an agent that stops now asks for its core at once, and spins as it does after moving a packet (`9ba724cc`). Each pair of figures is the median of one sitting, of 34 or 51 recoveries:

| | calm | less so | busy hypervisor |
|---|---|---|---|
| without | 0.87 | 1.73 | 3.12, 3.01, 3.80 |
| with | 0.68 | 0.92 | 2.37, 2.95, 2.98 |

The first of the busy sittings still had a recovery of 17 ms with it. Asking for the core at all times gained nothing: 1.52 in the second sitting.

## After those two

Each cell has the median, the longest, and the number of recoveries.

| | `bd9037a` | `ab0227f3` | `9ba724cc` |
|---|---|---|---|
| that job | 0.49, 1.7; 68 | 2.65, 16.8; 68 | **0.66, 2.9**; 68 |
| without the rest | 0.48, 1.2; 51 | 1.76, 9.3; 10 | 0.74, 3.3; 14 |
| 8 ranks on 8 cores, which was not tuned on | 0.51, 1.2; 51 | 1.29, 3.5; 51 | 0.60, 3.3; 51 |
| bytes resent in the first row | 3.2 to 3.3% | 2.0 to 2.5% | 2.2 to 2.6% |

The steps are level within 2%. What is left of the median is in the drain: the collector's agent resets up to twelve sockets in turn, at 15 to 35 µs each. We thought that putting it off would only move it past the end of the timing.
We took the longest recoveries to be an agent's first wake-up, which only an agent that never sleeps could avoid.

## The resets

With a lane for each rank, 32 ranks give the collector's agent up to 24 sockets to reset. A trace showed that it reset those that had met the full pool even before it stopped: eleven took 0.3 ms, while the alert waited.
The others' acknowledgements then waited for the rest. A sender's reset takes only 6 to 20 µs, and three agents share those.

- **D.** An agent with an overflow stops, and sends its alert, before it looks at its lanes.
- **E.** A lane that closes during a stop, and has drained, is reset after the resume. The far end learns of it from `kLaneEnd`. An undrained one is still reset at once, since that is what drains it.
- **F.** For the first 2 ms of a stop, the agent neither sleeps nor yields (`a401e7a3`).

These are of 32 ranks as 4 nodes, on a virtual machine with 32 cores that ran nothing else. The job is the one above with `--burst 420 --quiet-ranks 8` and no rest. One build had a switch for each option, and they took turns
on the same new seeds. Each median is of two runs, with 20 to 34 recoveries. The host kept the cores waiting for 9, 1 and 4 s in the three sittings. Times are in ms.

| | medians | the longest of each run | bytes resent |
|---|---|---|---|
| `bd9037a` | 0.96, 0.83, 0.91 | 1.5, 2.0; 1.5, 1.4; 1.3, 1.6 | 3.1% |
| before | 1.39, 1.29, 1.16 | 3.7, 3.2; 2.5, 6.2; 2.9, 1.6 | 4.0 to 4.5% |
| D | 1.28, 1.04, 0.99 | 4.2, 1.7; 2.0, 1.7; 1.9, 1.2 | 3.5 to 4.3% |
| E | 0.94, 0.88, 1.02 | 3.6, 1.3; 3.0, 1.0; 4.8, 4.3 | 4.1 to 4.5% |
| **D and E** (`689eadb6`) | 1.02, 0.73, 0.86 | 2.5, 3.6; 3.0, 1.9; 1.9, 1.0 | 3.7 to 4.1% |
| D, E and F | 0.85, 0.67, 0.68 | 5.2, 5.6; 2.0, 2.3; 1.1, 0.9 | 3.8 to 4.0% |

E saves no work. But all machines go on sooner, and only the collector's agent is then busy. We left F out, because its worst recoveries were the longest when the host was least calm.
It may keep a core from the very rank whose claim the drain awaits, but we did not show that.

An earlier sitting lost 239 s of processor time to the hypervisor in 88 s. Its medians were 1.30 for `bd9037a`, 2.40 before, 1.76 with D and E, and 1.56 with F too. Three more options were added to D and E there,
and in a noisy sitting of 16 ranks, in which D and E gave 0.63. The two disagree, so we kept none:

| | 32 ranks | 16 ranks |
|---|---|---|
| a stopped agent does not spin | 1.78 | 1.54 |
| an agent asks for its core at all times | 1.36 | 1.20 |
| its time slice is 0.1 ms, not 0.5 | 1.38 | 1.43 |

## What the slowest waited for

We traced the scheduler beside the agents' steps. On a crowded host that mostly showed other programs and stolen time, and we wrongly concluded that only a higher priority could help.
A calmer trace of 8 ranks had three recoveries of over 3 ms, all with one cause:

1. A stopped agent goes to sleep, and a rank gets its core.
2. A record wakes it 10 to 160 µs later, but it does not preempt that rank, probably because it has just had its share.
3. A waiting rank lends its core only to an agent that is not marked as asleep. A rank that wakes the agent clears the mark, but the network cannot. So the agent waited for 1.6 to 3.9 ms, which is up to a whole spin.

**G.** During a stop, a waiting rank lends the agent's core whether or not the agent seems asleep. Outside a stop nothing changes.

The method is that of the last section, on another such machine, which kept the cores waiting for under 1 s in each sitting. Each median is of three runs, with 27 to 34 recoveries, or 51 for `bd9037a`.

| | medians | the longest of each run | the step |
|---|---|---|---|
| `bd9037a` | 0.97, 0.89, 0.87 | 1.7, 1.9, 1.5; 1.6, 1.7, 1.5; 1.5, 1.4, 1.7 | 166 to 172 |
| D and E | 0.96, 0.87, 0.87 | 2.5, 2.8, 2.0; 1.2, 3.1, 3.1; 1.6, 1.2, 1.1 | 171 to 175 |
| those and F | 0.79, 0.78, 0.75 | 2.1, 1.0, 1.0; 2.4, 1.2, 3.5; 1.3, 1.1, 3.5 | 172 to 176 |
| **those and G** (`904861eb`) | 0.81, 0.77, 0.80 | 1.1, 1.5, 1.1; 1.3, 1.9, 1.4; 1.2, 1.2, 1.4 | 173 to 176 |
| those, F and G | 0.80, 0.72, 0.71 | 1.5, 1.5, 1.6; 1.2, 1.2, 1.1; 1.5, 1.4, 1.0 | 172 to 176 |

With G, 3.5 to 4.0% of the bytes were resent. With 8 ranks on 8 cores of a shared host, in four runs each, the median and the longest were 0.50 and 1.5 for `bd9037a`, 0.53 and 3.6 with D and E,
0.48 and 1.6 with G too, and 0.45 and 2.4 with F as well. So F stays out.
**With 16 ranks there, the final code still missed:** 0.61 and 3.1, against 0.52 and 2.5 for `bd9037a`, and 0.71 and 4.0 before D.

**A busy hypervisor may still make them longer.** In one such sitting of 8 ranks, the median was 2.0 before D and E and 2.5 with them, against `bd9037a`'s 0.56. G has not been measured there.
