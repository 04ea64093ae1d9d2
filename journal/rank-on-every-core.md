# Small messages with a rank on every core

## The problem

Users run one rank on every core. The agent was then one process too many, so nobody spun, and a message between
machines paid for three wake-ups: of the sending agent, the receiving agent and the receiving rank. A solver's step
(200 µs of work, a halo and two dot products) took 3.5 times as long as with MPICH. Earlier benchmarks had hidden this,
since they had either spare cores or many ranks on each.

They had also been kind to Sluice in a second way. The peers used TCP even within a node. The driver now starts them as
several nodes too, through a stand-in for ssh, so that they use shared memory within each.

Figures are in µs, from an otherwise idle virtual machine with 32 cores of AMD EPYC and Linux 6.18. They are medians of six
alternating runs. "16 as 2" means 16 ranks as 2 nodes, confined to 16 cores.

## Design 1: ranks spin, and give way to the agent

Ranks now spin whenever they alone fit the cores, and yield after every eight looks. That left open what the agent should do.

| the agent | allreduce, 16 as 2 | step, 16 as 2 | allreduce, 32 as 4 | step, 32 as 4 | light main job, 32 as 4 |
|---|---|---|---|---|---|
| before: ranks sleep | 218 | 931 | 286 | 1,116 | 1,079 |
| always sleeps | 79 | 465 | 147 | 700 | 1,241 |
| the same, ranks not bound | 76 | 597 | 233 | 907 | 1,456 |
| spins while any rank sleeps | 86 | 494 | 145 | 637 | 1,035 |
| always spins, yielding in every turn | 37 | 366 | 66 | 440 | 875 |
| spins on a waiting rank's core, and sleeps when that rank has news | 67 | 450 | 110 | 609 | 1,032 |
| **the same, but yields to that rank** | **34** | **327** | **68** | **424** | **882** |
| that, ranks not bound | 42 | 469 | 125 | 805 | 1,231 |
| Open MPI | 26 | 285 | 57 | 373 | 595 |
| MPICH | 19 | 264 | 43 | 355 | 537 |

I had expected a sleeping agent to do well, since no core is idle and a wake-up only has to preempt. It costs about 20 µs for
each agent on the way. What works is that the agent never sleeps while the job is communicating. It must still sleep beside a rank
that computes, because a thread that has yielded waits out the other's time slice, where a woken one preempts. So each rank shows on
which core it is waiting, and the agent looks there.

Recoveries gained too. With 32 ranks as 4 nodes whose senders compute, the median fell from 2.5 to 0.5 ms, and the longest of a run
from 7.9 to 7.1 ms. Where ranks outnumber cores nothing has changed: nobody spins.

In the first two of the six runs the host took cores away from the virtual machine. The worst step of 32 ranks was then 1,904 µs,
against 500 for the peers. An agent is one more process that all must wait for.

**A CPU quota** must cover the agent as well. On cores that are really full the agent runs in place of a spinning rank. Under a quota it
would run beside them on a spare core, and the kernel would stop the whole job for the rest of each 100 ms.

## Binding

Unbound, the kernel sees one runnable thread too many and keeps moving ranks, so that two often share a core. The table shows what that
costs. Binding also helped with no agent in the way: the main job with 32 ranks on one node took 694 µs a step against 739.

So ranks are bound by default, but only when there is exactly one for each core. With fewer, two jobs on one host would both take the
first cores, and a rank's threads would all share one. For the same reasons `--bind-to core` gives a rank its whole share of the
cores, not a single one.

hwloc is loaded with `dlopen`. Debian's static library needs the shared libudev, so linking it would not have given a build that runs
anywhere.
