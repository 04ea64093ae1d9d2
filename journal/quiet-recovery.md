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

## On 256 real machines

Old (`818c558`) and new (`a3ffbaa`) in turn, three times, with 1,049 ranks. Machines were being added to the cluster during the later turns.

| | old | new |
|---|---|---|
| incast at the root: p50 of 11 or 12, ms | 72, 81, 92 | 53, 53, 52 |
| its drain, which change 1 cannot affect | 27, 46, 52 | 28, 30, 25 |
| its step | 714, 688, 664 | 721, 701, 687 |
| storm: p50, ms | 81, 83, 76 | 62, 49, 42 |
| its recoveries over 100 ms | 13 of 38, 10 of 32, 8 of 32 | 6 of 36, 2 of 38, 1 of 42 |
| its bytes resent | 3.6%, 3.5%, 3.5% | 3.1%, 3.3%, 3.2% |
| its step | 1,386, 1,455, 1,384 | 1,444, 1,379, 1,276 |

Some of the gain in the totals is change 1, and we did not separate it. The incast's step is 1 to 3% longer.

**A flaw in change 1**, found in review: a machine that is suspended, clock and all, looks like a slow confirmation, and 9 s were
reported as 30 ms. So a gap of over a second is counted after all.
