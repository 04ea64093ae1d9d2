# Routing, the tree's radix, and the scope of a recovery

All on one-core virtual machines whose speeds differ by up to 2x, with about four ranks each, which
compute while one nearly full collector on the root overflows. Times are in ms. The raw results are
in `bench/results/`. A run has only 8 to 14 recoveries, so read 5 ms as noise.

## Direct against relayed

| | direct | relayed |
|---|---|---|
| 128 machines: recovery p50 / max, three runs | 87 / 88, 84 / 167, 71 / 133 | 33 / 68, 40 / 73, 30 / 46 |
| the same: step p50, second run | 609 | 611 |
| the same: most links at one machine | 127 | 51 |
| 64 machines, main job, one rank each: step p50, five pairs | 10.6 to 13.8 | 11.0 to 14.0 |

Direct routing doubles a recovery at 128 machines, and at 64 it has almost nothing to offer. So the full
mesh still ends at 32. The two were not compared at 32 or fewer.

## Radix

| radix, 128 machines | 4 or 5 | 10 | 16 | 32 | 128 |
|---|---|---|---|---|---|
| recovery p50, first run | 40 | 31 | | 40 | |
| second run | 32 | 30 | 24 | 30 | |
| third run, after the choice | 32 | 34 | 30 | 32 | |
| collector on a leaf | | 30 (radix 12) | | 32 | 50 |
| two idle waves over bare sockets | 10.7 | 9.0 | | 13.0 | |

A child costs its parent about 0.2 ms a recovery, and a level a few ms. The middle is flat. We chose 16
over 32: it was the best seen, if within the noise, and at 1,000 machines radix 32 would wait for the slowest of 32 wide
parents, where here there were three. The cost model at 1,000 also prefers 10 to 32.

## Local against global recovery

| | global | local |
|---|---|---|
| incast: step p50 | 556 to 611, by radix | 557 |
| incast, a later run | 541 | 549 |
| storm: step p50 | 952 | 948 |
| storm: bytes resent | 3.5% | 4.3% |
| storm: the bystanders' longest stall | 51 to 75 in four runs; 837 and 1,007 in two | 49, in one run |

The collector's core is the bottleneck either way, so stopping the others costs no throughput. Local
recovery wins only for bystanders, when one stalled link holds up a drain. Global stays the default.

## Who gets the core

A recovery takes 19 ms at p50 while the ranks wait, and 33 while they compute. We guessed that the agent
was waiting for the core, and were wrong: with the ranks at nice 19 it took 29, in the idle class 28, and
with a real-time agent 33. The rest is outside our processes, probably in the host, which throttles a
busy machine. Nothing was changed.

With 32 computing ranks on each core it takes 96 and 147 ms at p50 in two runs, and up to 220. Ranks at
nice 10 gave 83, and at nice 19 gave 209, each with steps a quarter longer. **So the 100 ms bar does not
hold at 32 ranks a core.**
