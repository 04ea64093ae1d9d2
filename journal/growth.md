# A benchmark of growth

**Problem.** The quadratic graph constructor was found by accident. `bench/growth` looks for others, by running each call on N and 8 N ranks.

**What it measures.** With hundreds of ranks on a core, the clock mostly shows the scheduler. So it takes each rank's processor time, with its share of its agent's.
A first version allocated its buffers in every turn, and a third of an alltoall was then the kernel freeing and zeroing them.

| ms for each rank; one run | 512 as 8 | 4,096 as 64 | ratio | 96 as 4 | 768 as 4 | ratio |
|---|---|---|---|---|---|---|
| start | 4.4 | 4.8 | 1.1 | 4.7 | 4.7 | 1.0 |
| barrier | 0.038 | 0.063 | 1.6 | 0.035 | 0.058 | 1.7 |
| allreduce | 0.048 | 0.063 | 1.3 | 0.032 | 0.056 | 1.7 |
| scan | 0.18 | 0.35 | 2.0 | 0.094 | 0.20 | 2.1 |
| incast of 8 KiB | 0.048 | 0.090 | 1.9 | 0.036 | 0.049 | 1.4 |
| a ring by `MPI_Dist_graph_create` | 0.22 | 0.50 | **2.2** | 0.21 | 0.28 | 1.3 |
| a window | 0.41 | 0.51 | 1.3 | 0.36 | 0.44 | 1.2 |
| `MPI_Comm_split` | 0.13 | 0.23 | 1.7 | 0.093 | 0.12 | 1.3 |
| alltoall of 8 bytes, which may grow 8 times | 0.43 | 1.4 | 3.3 | 0.17 | 0.48 | 2.9 |
| end | 1.9 | 8.8 | **4.6** | 2.9 | 4.7 | 1.6 |

**It flagged two.**

- **The end.** The agents spent over half of their time waiting for the kernel's lock on the list of tasks, in `waitid`, `kill` and the list of children. But their calls are linear:
  1.04 `kill` and 2.8 `waitid` for each rank, at 256 ranks and at 2,048. It is 64 agents sharing one kernel, which real machines do not, and it goes away with 4 nodes. Nothing was changed.
- **The graph,** just over its limit of 2.0, and 1.9 from 256 ranks. It takes log N hops, of which more cross machines and pass a relay in the larger job. Nothing was changed.

Its memory columns led to [smaller rings](wide-machines.md), and its alltoall set [the rule for bundles](alltoall-by-sites.md).

## In the model

`time_incast --machines N --ranks R --steps 2 --late-ms 400`, with [the costs and the caveats](a-hundred-thousand.md) of that model: real recoveries took three times as long.

| machines | ranks | recoveries as reported, ms | intake, MB/s | links | the model's own memory for each rank, KiB | its own time for each rank, ms |
|---|---|---|---|---|---|---|
| 64 | 4,096 | 11, 12 | 176 | 29 | 87 | 0.20 |
| 512 | 32,768 | 17, 18 | 106 | 62 | 51 | 0.17 |
| 1,563 | 100,000 | 17, 23 | 91 | 96 | 51 | 0.37 |

The last two columns hold every agent and rank, so a square would show there. Memory has none. Time doubles in the last row, where the model also has 5 GB to walk through; we did not take that apart.
The model leaves out the senders' tables of 16 bytes a rank, and runs no collectives.

**It had stopped working** beyond 32,000 ranks. Each rank had its own mapping, and since mappings got guard pages those no longer merged, which met Linux's limit of 65,530. Each machine now has one.
