# The cost of one message, and epoll against io_uring

Figures are from a quiet 32-core AMD EPYC (Milan) virtual machine, unless they say Xeon, which was a busy one.

## A call

A ping-pong of 8 bytes on one node took about 1.5x the peers' time. Each call locked a mutex and counted itself in
shared memory: four atomic operations. `os::CallLock` does both in one word, with two.

| Xeon, ns, best of 300 batches | a send to `MPI_PROC_NULL` | a send to oneself, and its receive |
|---|---|---|
| mutex and counter | 45 | 239 |
| one word | 27 | 201 |
| and link-time optimisation | 29 | 193 |

After that no function has more than 8% of the profile. Link-time optimisation did nothing for the main job
either (20.9 against 20.5 ms a step), and was left out. Spinning without `pause` changed nothing.
The ping-pong still takes 0.30 µs against 0.18, so the gain did not bring it under the limit.

## The main job on 16 nodes

Timing each part of a step on the busiest collector showed where it lost to MPICH. Medians in µs:

| | compute | halos | firing | collecting | global sum |
|---|---|---|---|---|---|
| MPICH | 373 | 49 | 25 | 187 | 111 |
| Sluice | 385 | 86 | 6 | 353 | 48 |

My guess was that processes fell asleep, as their 0.5 ms of spinning is about one compute phase. That was wrong.

| mean step, µs; medians of three | |
|---|---|
| as it was | 972, from 949 to 979 |
| spinning for 3 ms | 991 |
| that, and never yielding | 1,099 |
| that, and pinned to cores, in two ways | 947, 934 |
| that, and 48 KiB from an outbox in each turn | 944 |

None is clearly better. Nor were other ways to copy into and out of the rings: `rep movsb`, an AVX2 loop, prefetching,
or stores that bypass the cache. Rewinding a ring after 32 KiB instead of 512 gave a stream 20% more in two
sittings, but within the spread of the second, and was not kept. It is worth a longer trial.

The profile of the collector's agent then showed the tag as its largest cost, which led to
[our own GMAC](link-mac.md). The job stood at 0.83x of the better peer before, and 0.91x after, in different sittings.

## epoll against io_uring

io_uring saves entries into the kernel. It does not save what the kernel then does. Shares of all samples in the
main job with 512 ranks as 64 nodes, taken while the host was also busy:

| | |
|---|---|
| agents in the kernel | 25.9% |
| of which releasing scheduler and wait-queue locks, which is probably the waking of others | 10.7% |
| copying to and from sockets | 3.2% |
| switching tasks | 1.9% |
| entering and leaving: `do_syscall_64`, `epoll_wait`'s wrapper, finding the descriptor | 0.5% |

In a stream's sending agent `do_syscall_64` had 78 samples, against 2,931 for the kernel's copy. A spinning agent does
spend much of its time in system calls, but only while it has nothing to do. So about 1% is to be had, and io_uring
was not built. It would also need epoll beside it, since container runtimes often forbid it.

## Not built: fetching ahead past a full pool

When the pool is full of messages that the program wants later, each receive from a held sender is an ask and an
offer: 0.2 to 1.1 ms on the Xeon. To fetch the next few with it, the receiver would have to keep messages that have
overtaken earlier ones in the backlog. A later wildcard, probe or cancel could then no longer trust the pool to hold
each sender's oldest messages, and matching rests on that. It is not a small change, so the round trip stays.

## Later: rewinding sooner or never, and OpenSSL's GMAC

The longer trial: 14 runs of each in turn on the EPYC; the median, and the range.

| | main job, 16 nodes, million steps an hour | stream between nodes, MB/s |
|---|---|---|
| as it is | 3.35, from 3.15 to 3.76 | 2,034, from 1,702 to 2,351 |
| rewinding after 32 KiB | 3.35, from 2.71 to 3.66 | 1,820, from 1,401 to 2,209 |
| never rewinding | 3.37, from 2.97 to 3.74 | |
| OpenSSL's GMAC for frames of 32 KiB and more | | 2,155, from 1,800 to 2,878 |

None was kept. Never rewinding had won 9 pairs of 11 while the host was taking cores away, and that vanished on a
quiet one. OpenSSL's 6% is inside the range, and with AVX-512 Intel's library is the faster, so it would need a choice
by processor. Smaller reads, smaller turns and yielding at once showed no gain for the main job either, but those
runs were on the disturbed host.
