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

## Where the rest went

With design 1 an allreduce of 16 ranks as 2 nodes still took 34 to 43 µs, against MPICH's 19. The algorithm was not to blame: it
already crosses the network once, with all of up to four nodes telling one another. Two ranks whose agents have cores of their own
take 9.6 µs from one to the other, against 7.1 to 8.2 for MPICH. So the agents' own work costs about 2 µs, and the rest comes from
sharing a core. The rank that lends it must run once to contribute and once more to read the result, and each time the agent stands
still. Keeping the agent off the core of its machine's first rank, which leads the collective, took 43 µs down to 33. That was kept.

## Design 2: from rank to rank

The plan was to use the TCP connections that carry large messages. I used UDP datagrams instead, for three reasons.

- The hard part is the same either way. A connection can be reset, so the sender needs copies, and both ends need to agree on an order
  across two paths. Once those exist, TCP's reliability adds nothing.
- A rank polls one socket, whatever its number of peers, and there is no dialling and no half-written frame.
- A stop can simply void the datagrams in flight, so the drain needs to know nothing of them.

The price is that a message must fit the path's MTU, and that a firewall must pass UDP. Otherwise it goes through the agents, as in design 1.
I did not try TCP for this, so I do not know how much of the gain it would have had.

| | design 1 | design 2 | the same, only up to 1 KiB | Open MPI | MPICH |
|---|---|---|---|---|---|
| allreduce, 16 as 2 | 43 | 24 | 31 | 27 | 18 |
| step, 16 as 2 | 376 | 285 | 307 | 292 | 267 |
| allreduce, 32 as 4 | 77 | 57 | 52 | 59 | 39 |
| step, 32 as 4 | 456 | 353 | 391 | 359 | 331 |
| light main job, 32 as 4 | 872 | 694 | 865 | | 515 |
| main job, 16 as 16 | 1,046 | 1,047 | 1,098 | | 874 |
| 8 B one way, 2 as 2 | 9.6 | 7.6 | | | 7.1 |

The third column is about what an Ethernet with an MTU of 1,500 bytes would get, since loopback's MTU is 64 KiB. The allreduce sends the
same datagrams in both columns, so its two figures show the noise.

**Both designs are kept.** Design 1 still serves everything that a shortcut does not carry, such as results for a collector.

**Ideas that were dropped on paper.** Sending every packet both ways needs no timer, but leaves the agent as busy as before, on a core
that it does not have. Using a shortcut only once the agents' earlier packets are acknowledged needs no waiting room at the receiver.
But two ranks that exchange in step would each send before that acknowledgement came, and so stay with the agents for ever.

**Design 3,** in which a waiting rank does the agent's work, was not built. The agent's state would have to be in shared memory, under a
lock that a rank holds while it can be stopped, killed or waiting for a page. Design 1 gives the agent that rank's core without this.

**The packet numbers first had 32 bits,** like those of the links, and the simulator started them just before their wrap-around. That tests
counters that are close to each other, and a review found a case where they are not. If a datagram is lost and no later one arrives, as behind a firewall,
its serial stays new while the packets go on through the agents. A stranger who had seen it could send it 2^31 packets later, which is 36 minutes at
a million a second. Its acknowledgement then seemed to lie in the future and failed the job, or its packet was delivered a second time. Two unit tests showed both.
The numbers now have 64 bits, which costs 8 bytes in each datagram.

## The last microseconds

A profile of a node's first rank showed a third of its time in `sched_yield`, so I guessed that yielding less would help. It did not.
The gain was in the tree within a node, which had been tuned for ranks that sleep: there a level costs a wake-up, so the first rank
served seven children. Among ranks that spin, each child costs it several cache misses in a row, and a level hardly more.

| | allreduce, 16 as 2 | step, 16 as 2 | allreduce, 32 as 4 | step, 32 as 4 |
|---|---|---|---|---|
| as it was | 27 | 283 | 51 | 347 |
| the socket is read only when a poll has shown a datagram (kept) | 25 | 281 | 55 | 345 |
| that, and ranks yield only while the agent is awake | 25 | 278 | 58 | 363 |
| that, and instead only on the agent's core | 25 | 275 | 55 | 354 |
| the same with a radix of 2 | 17 | 275 | 44 | 331 |
| of 3 | 18 | 273 | 42 | 329 |
| of 4 (kept) | 18 | 268 | 42 | 325 |
| a radix of 3, always yielding | 18 | 268 | 43 | 334 |
| MPICH | 19 | 271 | 39 | 343 |

Ranks still always yield, since yielding only on the agent's core doubled the median recovery, from 1.5 to 3.1 ms. With 32 ranks on one node,
a radix of 3 took the allreduce from 19 to 9 µs, where MPICH takes 4.8.

**The spin is now 2 ms, not 0.5.** In the main job most ranks wait in the global sum for the collectors, for longer than 0.5 ms, and so were
asleep when the result came. A spin of 3 ms took the light main job from 714 to 629 µs a step, and 16 ranks as 16 nodes from 1,004 to 946.
An earlier trial had shown no such gain ([latency.md](latency.md)). The difference may be that a datagram needs two wake-ups to reach a sleeper.

Having the agent take 24 or 8 KiB from an outbox in each turn, instead of 256, so as to send sooner, did not help: 700 and 781 µs against 714.

## What it costs elsewhere

The main job's step in µs, unless it says otherwise. "Before" is `96f18f1` and "after" is `47f30b6`, which also has others' changes to the
recovery and to shared memory.

| | before | after | after, not bound |
|---|---|---|---|
| 32 as 4 on 32 cores | 1,659 | 1,150 | |
| 8 as 8 on 8 cores, like machines of one core | 1,641 | 881 | 994 |
| 512 as 64 on 32 cores | 20,669 | 20,781 | |
| two jobs of 8 as 2 on the same 8 cores | 1,809 | 1,540 | 1,672 |
| 8 as 2 on 8 cores, beside one busy loop | 1,358 | **4,623** | 1,113 |
| 8 on one node on 8 cores, beside one busy loop | 1,006 | **3,667** | 981 |
| a recovery of 32 as 4 on 32 cores while senders compute, ms: median and longest | 2.7, 7.4 | 3.4, 7.5 | |
| the same with four ranks on each core, where nobody spins | 4.2, 11.1 | 4.8, 8.8 | |

**A busy loop wrecked the default binding.** I had reasoned only about a second MPI job, whose ranks yield. A rank that is bound beside a
process that never yields loses a whole time slice in every wait. So the default binding is now loose (`rank/loose_binding.h`): a rank that loses four
slices within 50 ms moves away for two seconds. Those two rows then took 1,129 and 1,054 µs, against 4,842 and 3,959 with `--bind-to core`. Two MPI
jobs lost some of their gain: 1,783 against 1,580 bound, and 1,884 unbound. That trial timed each yield; what was kept times the whole spin.
That form (`cfbdfb6`) took 1,063 and 985 µs beside the busy loop, and 1,512 for two jobs. But on an idle machine the light main job took 624 µs
against 565 with a firm binding, probably because ranks left their cores while the job started. So the first absence is now 50 ms, and it doubles.
In a noisier sitting the two bindings then tied, at 721 and 753 µs. The price is in short runs beside a busy loop: over 200 steps, 1,549 and 1,287 µs
against 1,159 and 1,024 unbound.

**The progress thread does not leave with its rank.** A review pointed out that it stays on the busy core, where it may be preempted while it holds
the engine's mutex. We tried moving it and the socket watchers along with the rank. With 8 ranks as 2 nodes on 8 cores, beside one busy loop, 800 steps with
halos of 1 MiB took 4.32 s (2.87 to 4.54) against 4.33 s (3.16 to 4.64) before, in six alternating runs. With the default halos, 2,500 steps took
2.4 s (2.4 to 3.7) against 2.9 s (2.4 to 3.5). Neither gain is outside the spread, so we did not keep a list of threads for it.

**The recovery's early gain did not last.** Its median was 0.5 ms with design 1, 1.5 ms with the shortcuts and the new recovery, and 3.4 ms with the
longer spin. I guessed that the agent missed the core of the sleeping collector, and let it use the first rank's core again, moving off only when that
rank needs it. That gave 2.9 ms. The likelier cause is an agent that has yielded to a rank which then computes for a whole slice. It is not cured.

## Where it stands

From `make bench`, with each peer in its best setting, just before the loose binding was moved. Medians of three, with the worst in brackets. The host
took 0.1 cores from the machine during the rows with 32 cores.

| | Sluice | Open MPI | MPICH | ratio |
|---|---|---|---|---|
| step, 16 as 2, µs | 274 (295) | 301 (308) | 279 (298) | 1.02 |
| allreduce, 16 as 2, µs | 19.7 (22.9) | 28.8 (29.5) | 20.7 (24.4) | 1.05 |
| step, 32 as 4, µs | 392 (399) | 414 (475) | 384 (396) | 0.98 |
| allreduce, 32 as 4, µs | 50.6 (61.1) | 70 (91) | 45.7 (48.9) | 0.90 |
| light main job, 32 as 4, million steps an hour | 5.40 (5.12) | 5.90 (5.86) | 5.89 (5.84) | 0.92 |
| the same with halos of 1 MiB | 0.449 (0.425) | 0.535 (0.519) | 0.378 (0.376) | 0.84 |
| main job, 16 as 16 | 3.38 (3.29) | 3.80 (3.76) | 4.22 (4.10) | 0.80 |

The first two are ties, within the spread of either side. In the main job the results still pass through the collector's agent, as they must for an
incast. All of this is on loopback, where a round trip takes microseconds and the MTU is 64 KiB. None of it shows a gain on real machines.

incast. All of this is on loopback, where a round trip takes microseconds and the MTU is 64 KiB.

## On real machines, the spinning lost

All of the above was measured on loopback. On 16 virtual machines of 8 cores, with a rank on every core and round trips of 2 ms or
more, 3ae7418 was **slower than f397937**. In four alternating runs the main job made 0.90, 0.82, 0.82 and 0.78 of the old speed, and an 8-byte
allreduce took 8.2 ms against 5.5. Trials on a second such cluster showed why. Each figure is one run, in ms.

| | main job, a step | 8 B allreduce |
|---|---|---|
| f397937, whose ranks sleep at once | 14.2, 16.0, 12.1 | 4.7, 4.1, 4.2 |
| a spin of 2 ms | 22.4, 20.2, 19.4 | 10.4, 7.6, 7.2 |
| of 0.3 ms | 18.9, 11.2, 15.4 | 7.3, 4.6, 5.2 |
| of 0.03 ms | 13.6, 12.3, 16.7 | 4.6, 5.2, 3.9 |
| that, with ranks not bound | 16.2, 12.9, 11.5 | 6.2, 4.7, 4.2 |
| that, bound, with no shortcuts | 13.5, 11.7, 12.0 | 4.8, 4.3, 4.9 |
| no spin and no shortcuts | 12.7, 13.0, 14.9 | 5.6, 5.6, 4.4 |

A wait there is far longer than a wake-up, so spinning has nothing to gain. We suppose that it loses because eight busy virtual cores take
processor time from the host, which carries the traffic. No fixed length suits both this network and loopback.

A second cliff was older. When other programs keep the cores busy, each yield in a spin loses a whole time slice. One test took 0.3 s
alone and 43 s on a crowded host, already at f397937.

**So each thread now learns from its own waits** (`src/os/spin.h`). It spins for 2 ms only while they average under 0.5 ms. After a yield
that took over 1 ms it spins only briefly for a while: for 2 ms at first, and for up to 200 ms if such yields keep coming. Beside a busy loop on
each of its cores, an allreduce between two nodes then took 0.5 and 1.4 ms, against 5.6 and 9.8 at f397937.

On the real machines this took the loss away, and gained little more. By then their hosts had become much busier:

| eight alternating runs, ms | median | range |
|---|---|---|
| main job, f397937 | 40.9 | 18.5 to 48.1 |
| main job, with the history of waits | 37.8 | 17.6 to 47.5 |
| main job, MPICH | 25.2 | 19.3 to 36.6 |
| 8 B allreduce (four runs), f397937 | 9.5 | 8.3 to 12.9 |
| 8 B allreduce, with the history of waits | 7.1 | 5.3 to 9.6 |

In those busy minutes MPICH, which always spins, was the fastest. In the calm ones before them, f397937 had made 1.3 to 1.6 times MPICH's speed.
We have not found out why busy hosts hurt Sluice more. Shortcuts made no clear difference on this network.
