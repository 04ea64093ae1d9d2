# The main job as a benchmark

**The problem.** One workload has to serve every later comparison, with the peers and with our own
past. It must measure the library and not itself, and must not be tilted against a peer.

All figures are single runs on a shared 32-core Xeon on 2027-01-04, with 16 ranks unless stated.

**Checking must be nearly free.** A payload is an arithmetic progression of 16-byte blocks that a
key decides, and the key comes from the message's identity. There is no header, and no table of what
was sent. A collector that receives and checks every byte still took in 2.2 to 3.4 GB/s through the
peers.

**Compute is a dependent chain, not a stencil.** The three builds link different libraries, so code
lands at different addresses, and a tight vector loop could differ for that reason alone. A chain of
multiplications is bound by latency: 100,000 iterations took 0.40 ms. A stencil was not tried.

**The first lateness was a wrong guess.** With collectors 10 ms late every 25th step, 40% of a
16-rank run was sleep (p50 step 0.57 ms, mean 0.99 ms), which pulls every ratio towards 1. The default
is now every 50th step, and the 16-rank cases use 2 ms.

**A peer's best setting depends on the case.** MPICH over TCP, no lateness, in million steps an hour:

| | unbound | bound to cores |
|---|---|---|
| default | 4.55 | 4.52 |
| `UCX_RNDV_THRESH=inf` | 5.45 | 5.50 |
| that, and 64 KiB TCP segments | 5.04 | 5.26 |

Its default was 17% slower than its best, so the driver tries a peer's settings on each case and
keeps the fastest, rather than trusting one list.

**MPICH 4.0.2 over TCP hangs in `MPI_Finalize`.** With 32 ranks, six short runs in a row never
exited; in the two whose output was looked at, the figures had been printed, and a rank of an earlier
run was found blocked inside `MPI_Finalize`. Counting that as a failure would remove a fast peer from
the comparison, so the driver stops MPICH once it has its figures. Sluice must exit by itself.

**Integer sums.** Each library adds floating-point numbers in its own order. With 64-bit integers,
Open MPI and MPICH printed the same digest, in arrival, rank and reverse order.

## Later: Open MPI had been held back with 64 nodes

With 512 ranks as 64 nodes, Open MPI's trial with shared memory within each node always failed or timed out, so the driver fell back
on TCP throughout. We had put that down to the size of the job. But 128 ranks as 64 nodes failed too, after 36 s in which the launcher
used almost no processor time. It was looking up the 64 made-up host names. With `if_base_do_not_resolve` the same job ran in 2.5 s.

Shared memory took Open MPI's allreduce of 8 bytes from 4,450 to 2,830 µs in the driver's trials, and its main job from 113,000 to 123,000 steps an hour.
Sluice's ratio for that allreduce fell from about 2x, which was its target, to 1.46x. So the row had been met only because the peer was not at its best.
A setting that fails in the search is a fault to look into, and not a setting that lost.

## Later: the flood, and a floor

With 4,096 ranks a step is mostly one collector's intake, which no case on one host showed. *The flood* brings that volume, 83 MB a step, from 24 even senders.

A ratio against a peer does not say how much more there is to gain, so `bench/floor` runs the job with sockets and tags but no protocol. Its sketch, whose code is gone, compared sockets for each rank, agents, and UDP.
Only the fastest design was kept, in which waiting ranks pump four shared sockets. The clean version at first ran the flood at half the sketch's speed: GCC 12 compiles `std::ranges::copy` from `const std::byte` into a loop over
bytes. With `memcpy` the two are level. With 8 ranks as 2 nodes the medians of three alternating runs were 1.05 million steps an hour against 1.00 for the flood, and 21.7 against 20.3 for the light job.
