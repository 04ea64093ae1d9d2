# The intake against Open MPI with a raised eager limit

## The problem
A tester's intake program ran at 0.99 and 0.52 of Open MPI's speed, from 96 senders with results of 12 and 100 KB. The README has 2.00. That program's clock began when the collector left a barrier.

**That clock flatters Open MPI several times over, and by whole steps the README's cases stand. But with long results and a collector that has no cores to itself, Open MPI is faster.**

## Whole steps
The driver already had the raised limit, but only with senders that nap. It now also lets Open MPI yield for them, and has two cases of 96 senders. These are ms for a step of 83 MB on 32 cores of an AMD EPYC, in three runs in turn,
each peer with the best of its three settings. **The hypervisor was busy,** so all are slower than on [the idle host](speed-of-the-third-release.md).

| `intake-` | Cores stolen | Sluice | MPICH 4 | Open MPI 4 | Open MPI 5 | Ratio |
|---|---|---|---|---|---|---|
| `64-8k` | 5.2 | 26.5, 28.1, 28.3 | 49.1, 49.3, 54.8 | 65.6, 71.7, 93.1 | 71.6, 78.1, 85.8 | **1.76** |
| `255-8k` | 0.4 | 28.3, 28.9, 29.9 | 34.7, 36.9, 44.2 | 72.4, 80.3, 84.6 | | **1.28** |
| `96-12k` | 4.2 | 25.4, 27.8, 33.6 | 39.0, 40.0, 49.1 | 60.4, 68.8, 71.5 | 65.4, 69.2, 71.8 | **1.44** |
| `96-100k` | 1.3 | 20.3, 23.4, 28.1 | 26.1, 28.0, 29.0 | 35.3, 38.8, 39.6 | 39.7, 40.7, 45.3 | **1.19** |

In the search, yielding was 0 to 15% faster than napping. Without the raised limit, results of 100 KiB took Open MPI 233 to 350 ms.

## The two clocks
We did not have the tester's program, and wrote one like it: a barrier, blocking sends from 96 ranks, and wildcard receives. All 97 ranks share the 32 cores, unbound. These are ms a step, in three runs in turn.

| Results from each sender | Sluice, whole; by the other clock it is the same | Open MPI 4, from the barrier's end | whole | Ratio, whole |
|---|---|---|---|---|
| 8 of 12 KB | 6.7, 5.6, 6.3 | 0.8, 2.9, 1.2 | 4.6, 7.7, 6.5 | 1.03 |
| 72 of 12 KB | 43.4, 45.9, 43.8 | 13.6, 12.6, 13.4 | 64.3, 58.8, 62.1 | 1.42 |
| 2 of 100 KB | 10.7, 11.2, 9.0 | 1.6, 2.1, 3.4 | 8.1, 8.5, 9.6 | **0.79** |
| 8 of 100 KB | 40.4, 42.9, 41.0 | 6.5, 6.3, 7.2 | 34.3, 33.5, 37.6 | **0.84** |

So Open MPI's collector does most of a step's work before it leaves the barrier. We infer that it reads the burst into its unexpected queue there.

## What stands in the way at 100 KB
We profiled the last row on 12 cores of a Xeon, where it took 54 ms against 48. The collector's agent had 71% of a core and its rank 25%. No reader thread ran, since no core is idle there.
Of the agent's samples, 25% were the kernel's copy, 19% the unlocking of kernel spinlocks (we take those for wake-ups), 12% the tag, and 10% the copy into the inbox. The rank then copies the data once more.
So one thread does what [the readers](landing-area.md) would share. That is the shape of a test on one host, or of a machine with more ranks than cores. Nothing was changed for it.
