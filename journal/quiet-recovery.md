# Keeping traffic out of a recovery's way

**Problem.** On 128 machines a recovery took 32 to 38 ms, where two idle waves over the same tree took 10.
At 1,000 the tree has another level, and the bar is 50. The cost model showed where the rest goes. At a
rejection the collector told every waiting sender that it was closed, and went on lending. So a thousand
credits, and a thousand trimmed headers in reply, crossed the relays just as the stop did. More arrived
just ahead of the resume, which made the collector's machine the last to resume.

Our earlier guess at the cure was to read the tree's links first. It was not built: the queue is in the
kernel and on the relays, where the agent cannot reorder it.

**Three changes**, each on top of the one before. Simulated, with 1,000 machines and 4,096 ranks; the middle of three recoveries, in ms.

| | true | reported | collector on the root: true | reported | bytes resent | step |
|---|---|---|---|---|---|---|
| before | 30.7 | 39.1 | 25.1 | 42.4 | 7.3% | 232 |
| 1. time the way up by the faster of two reports | 30.7 | 39.1 | 25.1 | 33.0 | 7.3% | 232 |
| 2. no credit from the overflow to the resume | 18.7 | 24.0 | 18.6 | 22.3 | 7.5% | 231 |
| 3. lend 512 KiB while the last 2 MiB fill | 13.5 | 18.9 | 13.4 | 16.2 | 2.4% | 231 |

The first makes nothing faster. It only stops counting a slow confirmation, and the simulator still checks
that no figure is too low.

The third applies only while the program computes: one that is in a call is about to free slots, and needs
the full window. Its price is that the other ranks of that machine share the small window, for as long as a
neighbour computes with a pool that is 94 to 97% full. It does little on few machines, where standing credit is
most of what is on its way (12.8% to 10.6% resent on 128).
