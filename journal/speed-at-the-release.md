# Speed at the first release

This was the page on performance at `bd9037a`, and its "today" is that day. [The present page](../docs/performance.md) has the current figures.

This page compares Sluice with Open MPI and MPICH, its *peers*, on one host that plays several machines, or *nodes*.
[Sluice at scale](scale-at-the-release.md) has the measurements on real clusters. Most rows run *the main job*, a seismic timestep loop in which
ranks swap halos, send results to a few collector ranks, and join a global sum. The *light* main job does a tenth of its arithmetic.
[bench/README.md](../bench/README.md) describes all the programs.

- **With a rank on every core, the main job across nodes is about level with the better peer, or slower.** It [runs](#the-main-job-today) at 0.96 to 1.09 times that peer's speed with small halos, and
  0.86 to 0.93 with large ones. **On a busy host it fell to 0.42, and once to 0.3.** On one node it is nearly level.
- **In that layout collectives are faster,** by 1.1 to 1.5 times, and a solver's step is level.
- **With 16 ranks on every core, the main job is 1.24 to 1.37 times as fast as with Open MPI.** The target is twice as fast.
- **Streams of large messages between nodes reach half to three quarters of the peers' speed.** Sluice authenticates every byte, and they do not.
- **An overflow in every step costs 5%** against a pool that is large enough never to overflow.
- **[With an MTU of 1,500 bytes](#with-an-mtu-of-1500-bytes) the light main job fell to 0.61x,** because halos and results did not fit a datagram. They now travel in fragments.

Of its 26 targets on one host, Sluice meets 16 and misses 10. Two of the missed ones were once met, and a recovery on one host
takes about 1 ms longer than it did: see [what was gained and lost](#what-was-gained-and-lost).

![Sluice's speed against the better peer's, row by row](speed-at-the-release.png)

## The main job today

These figures are of `76c1e4b`, beside `1c29f27`, which is from before the [fixes for correctness](../CHANGELOG.md). The two took turns for three sittings each, on an otherwise idle virtual machine
with 32 cores of AMD EPYC. A sitting is as in the next section: three runs of each library, with the peers' best settings. The rest of this page is of older commits.

| case | steps an hour in each sitting: median (worst run) | speed ratios | those of `1c29f27` |
| --- | --- | --- | --- |
| main job, 16 ranks as 16 nodes | 3,967,000 (3,788,000), 4,214,000 (4,154,000), 4,261,000 (4,158,000) | 0.97, 0.97, 0.96 | 0.94, 0.96, 0.99 |
| light main job with halos of 16 KiB, 32 ranks as 4 nodes | 7,011,000 (5,994,000), 7,131,000 (7,119,000), 7,901,000 (6,850,000) | 0.97, 1.09, 1.08 | 1.16, 1.06, 1.05 |
| light main job with halos of 1 MiB, 32 ranks as 4 nodes | 478,600 (462,200), 525,400 (485,000), 593,900 (562,000) | 0.86, 0.93, 0.91 | 0.86, 0.89, 0.90 |
| main job, 512 ranks as 64 nodes | 166,500 (162,100), 178,900 (178,400), 183,400 (179,500) | 1.37, 1.24, 1.28 | 1.36, 1.29, 1.44 |

The ranges of the two commits overlap in every row, so these runs show no cost of the fixes.

**A busy host is far worse.** Beside builds and tests that kept the load average between 95 and 206, the second case made 289,000 steps an hour (280,000 at the worst) against MPICH's 684,000,
which is **0.42x**. MPICH had its likeliest setting only. On another busy virtual host, 32 ranks as 4 nodes ran at **0.3x** of MPICH, both at `1c29f27` and at `30f0058`. Nothing was tuned for that.

## On one host

The table is of commit `a2647a9`, against Open MPI 4.1.4 and MPICH 4.0.2. The column `f397937` is an earlier Sluice, in which every
message between nodes passed through the agents. The machine was virtual and otherwise idle, with 32 cores of AMD EPYC (Milan) and Linux 6.18.

The driver tried each peer's plausible settings and kept the fastest for each row. Where Sluice runs as several nodes, so do the peers, and they may use shared
memory within a node. Then the libraries took turns, three runs each, with every answer checked. MPICH spins while it waits, so it cannot run 512 ranks here.

A cell is the median, with the worst run in brackets. **A speed ratio above 1 means that Sluice is faster than the better peer.**
The peers have no bounded pool, so the rows about overflow compare Sluice with itself.

| case | unit | Sluice | `f397937` | Open MPI | MPICH | speed ratio | target | met |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a solver's step, 16 ranks as 2 nodes on 16 cores | µs | 281 (284) | 922 (975) | 291 (293) | 279 (285) | 0.99x | 1x | **no** |
| allreduce of 8 B, 16 ranks as 2 nodes on 16 cores | µs | 18.4 (19.1) | 215 (224) | 27.7 (28.9) | 22.4 (23.2) | 1.22x | 1x | yes |
| a solver's step, 32 ranks as 4 nodes on 32 cores | µs | 316 (335) | 1,168 (1,257) | 363 (413) | 335 (1,087) | 1.06x | 1x | yes |
| allreduce of 8 B, 32 ranks as 4 nodes on 32 cores | µs | 27.5 (33.4) | 265 (285) | 62.5 (67.2) | 40.8 (42.2) | 1.48x | 1x | yes |
| light main job with halos of 16 KiB, 32 ranks as 4 nodes on 32 cores | steps/h | 5,694,000 (4,891,000) | 3,293,000 (3,282,000) | 6,288,000 (5,506,000) | 7,236,000 (6,875,000) | 0.79x | 1x | **no** |
| light main job with halos of 1 MiB, 32 ranks as 4 nodes on 32 cores | steps/h | 459,000 (416,600) | 206,800 (204,000) | 555,700 (511,200) | 399,600 (395,400) | 0.83x | 1x | **no** |
| eight streams of 1 MiB, 16 ranks as 2 nodes on 16 cores | MB/s | 11,000 (9,321) | 1,670 (1,457) | 14,890 (13,010) | 13,310 (13,150) | 0.74x | 0.85x | **no** |
| allreduce of 1 MiB, 32 ranks as 4 nodes | ms | 2.34 (2.56) | 4.63 (4.91) | 2.83 (3.08) | 4.12 (4.13) | 1.21x | 1x | yes |
| broadcast of 1 MiB, 32 ranks as 4 nodes | ms | 1.15 (1.22) | 2.58 (2.68) | 1.72 (2.3) | 1.73 (1.83) | 1.50x | 1x | yes |
| allgather of 1 MiB each, 32 ranks as 4 nodes | ms | 34.6 (36.5) | 57.3 (59) | 37.9 (37.9) | 60 (61.9) | 1.10x | 1x | yes |
| main job, 16 ranks as 16 nodes | steps/h | 3,441,000 (3,410,000) | 3,264,000 (2,569,000) | 3,828,000 (3,591,000) | 4,094,000 (3,810,000) | 0.84x | 1x | **no** |
| main job, 512 ranks as 64 nodes | steps/h | 174,900 (170,400) | 173,900 (171,400) | 130,200 (127,100) | – | 1.34x | 2x | **no** |
| main job's p99 step, 512 ranks as 64 nodes | ms | 24.4 (24.7) | 26 (27.3) | 46.3 (49.9) | – | 1.89x | 1x | yes |
| allreduce of 8 B, 512 ranks as 64 nodes | µs | 2,074 (2,177) | 2,059 (2,370) | 3,023 (3,218) | – | 1.46x | 2x | **no** |
| barrier, 512 ranks as 64 nodes | µs | 2,152 (2,637) | 2,422 (2,558) | 5,528 (5,678) | – | 2.57x | 2x | yes |
| main job, 16 ranks on one node | steps/h | 6,252,000 (6,212,000) | 6,223,000 (6,162,000) | 6,243,000 (6,211,000) | 6,454,000 (6,177,000) | 0.97x | 0.95x | yes |
| overflow in every step, 512 ranks as 64 nodes | steps/h | 20,310 (19,970) | 20,110 (20,000) | – | – | 0.95x of huge pool: 21,420 (21,200) | 0.9x | yes |
| intake after an overflow, 512 ranks as 64 nodes | MB/s | 3,828 (3,367) | 3,750 (3,355) | – | – | 0.62x of huge pool: 6,195 (6,160) |  |  |
| a full collector in rank order, 512 ranks as 64 nodes | MB/s | 2,963 (2,928) | 2,915 (2,865) | – | – | 0.83x of arrival order: 3,583 (3,374) | 0.5x | yes |
| ping-pong of 8 B, 2 ranks as 2 nodes | µs | 7.81 (8.16) | 8.1 (9.44) | 7.1 (7.13) | 6.75 (9.18) | 0.86x | 0.67x | yes |
| ping-pong of 8 KiB, 2 ranks as 2 nodes | µs | 14.3 (14.8) | 14.1 (16.9) | 9.05 (14.2) | 8.81 (12.5) | 0.62x | 0.67x | **no** |
| ping-pong of 8 B, 2 ranks on one node | µs | 0.531 (0.549) | 0.339 (0.416) | 0.175 (0.431) | 0.227 (0.633) | 0.33x | 0.67x | **no** |
| ping-pong of 8 KiB, 2 ranks on one node | µs | 2.82 (3.11) | 0.847 (2.09) | 2.9 (5.51) | 2.75 (2.87) | 0.98x | 0.67x | yes |
| streaming 1 MiB, 2 ranks as 2 nodes | MB/s | 2,021 (2,016) | 1,390 (1,374) | 3,320 (3,136) | 4,027 (2,866) | 0.50x | 0.8x | **no** |
| streaming 1 MiB, 2 ranks on one node | MB/s | 6,522 (6,175) | 7,246 (5,094) | 3,748 (3,401) | 5,119 (4,582) | 1.27x | 0.8x | yes |
| a waiting rank, 8 ranks as 4 nodes | % of a core | 0.245 (0.247) | 0.0568 (0.0631) | 100 (100) | 100 (100) | – | under 1 | yes |
| an idle agent or launcher, 8 ranks as 4 nodes | % of a core | 0.338 (0.345) | 0.19 (0.194) | 0.00285 (0.00479) | 0 (0) | – | under 1 | yes |

### Why the targets are missed

| case | cause |
|---|---|
| a solver's step, 16 ranks | This is a tie: the medians are under 1% apart, and the runs overlap ([journal](rank-on-every-core.md#the-last-microseconds)). |
| light main job with halos of 16 KiB | Most results for a collector pass through two agents, which copy and authenticate them, and the collector's agent is busy for the whole burst on a core that it borrows from a rank ([journal](sharing-the-intake.md)). |
| main job, 16 ranks as 16 nodes | Results pass through two agents here too, and the busiest sender waits for credit, while the peers' ranks write straight to a socket ([journal](sharing-the-intake.md#what-lost)). |
| light main job with halos of 1 MiB | Authentication is under 5% of the time and the copies cost what Open MPI's do, so we suspect scheduling, but have not proved it ([journal](connections.md#a-second-look-at-speed)). |
| one stream or eight between nodes | Each rank authenticates every byte that it sends or receives, which on this processor, without AVX-512, takes longer than the copies ([journal](connections.md#a-second-look-at-speed)). |
| main job, 512 ranks | The cores are the limit, and 44% of their time is the program's own, so the target would need nearly all of Sluice's and the kernel's work to go ([journal](sharing-the-intake.md#what-is-left)). |
| allreduce of 8 B, 512 ranks | The target was set against Open MPI over TCP alone, and Open MPI takes a third less time with shared memory within each node ([journal](benchmark-workload.md#later-open-mpi-had-been-held-back-with-64-nodes)). |
| ping-pong of 8 KiB between nodes | Sluice authenticates the message at both ends, but we have not measured how much of the gap that explains ([journal](link-mac.md)). |
| ping-pong of 8 B on one node | Every call takes a lock, and every send is numbered, copied and acknowledged, which adds at least 0.12 µs to a message ([journal](latency.md#a-call)). |

### How far to trust the table

- The rows come from two sittings, a few minutes apart, on machines of the same kind. Each ratio is from one sitting. Ratios move between
  sittings: the light main job with halos of 16 KiB has made 0.75x to 0.92x.
- **A busy host hurts Sluice more than it hurts the peers,** and we have not found out why. The main job with 16 ranks as 16 nodes ran in both sittings. In the first, the
  host took 0.17 cores from the virtual machine and the ratio was **0.63x**. The table has the second, in which it took 0.06.
- The solver's step of 32 ranks and the main job on one node are met by less than the spread of their runs. The allgather's margin is doubtful too,
  since Open MPI took 31 ms in two of the trials that chose its settings.
- Runs with two ranks fall into a fast and a slow group, up to 4x apart, in every library. The host probably puts
  the two cores under one cache or under two. So three runs do not settle those rows. With 8 KiB on one node, for example, every library had a run of about 1 µs or less.
- A step of the overflow cases is mostly the collector's 150 ms of lateness. The rows in MB/s leave that out.
- After these runs, `f9526d8` doubled the credit that a machine lends. The table does not include that change, which
  [made no difference to the main job on one host](second-thousand.md#the-main-job-did-not-get-faster).

## Since that table

A collector now gives its shortcuts to the senders with most results, and a shortcut carries messages that are longer than the MTU.
We timed these rows again, alternately, with MPICH in its likeliest setting only. **The gain needs `net.core.rmem_max` to be 4 MiB,** as it is since Linux 6.18.

| case, µs a step | before | now | MPICH | speed ratio |
| --- | --- | --- | --- | --- |
| light main job with halos of 16 KiB, 32 ranks as 4 nodes | 616 (675) | 495 (592) | 513 (596) | 1.04x |
| the same with an MTU of 1,500 bytes | 878 (942) | 530 (563) | 525 (554) | 0.99x |
| main job, 16 ranks as 16 nodes | 958 (1,042) | 921 (953) | 879 (910) | 0.95x |

The first two rows are ties, since the runs overlap. The job with halos of 1 MiB did not change. On four real machines the light main job became 4 to 17% faster,
but **7 to 18% slower where the network lost one packet in 1,000.** We expect no gain for a collector with thousands of senders. [The journal](feeders-and-fragments.md) has the other rows and the costs.

## With an MTU of 1,500 bytes

Ranks on different nodes can send each other a small message as one UDP datagram, past the agents. This is called a
shortcut, and at `a2647a9` it carried only what fitted the path's MTU. Loopback's MTU is 64 KiB, so there a shortcut
carried a result of 8 KiB, a halo of 4 KiB or an allreduce's slice of 32 KiB. On ordinary Ethernet it carried none of them. It now cuts them into fragments, and this table is from before that change.

We ran these rows again in a network namespace whose loopback had an MTU of 1,500 bytes. The last column repeats the ratio from the table above.

| case | unit | Sluice | Open MPI | MPICH | speed ratio | with 64 KiB |
| --- | --- | --- | --- | --- | --- | --- |
| a solver's step, 32 ranks as 4 nodes | µs | 373 (385) | 386 (390) | 350 (406) | 0.94x | 1.06x |
| allreduce of 8 B, 32 ranks as 4 nodes | µs | 30.8 (31.5) | 58.4 (76.4) | 41.6 (43.1) | 1.35x | 1.48x |
| light main job with halos of 16 KiB | steps/h | 4,090,000 (4,000,000) | 5,827,000 (5,522,000) | 6,677,000 (6,637,000) | 0.61x | 0.79x |
| light main job with halos of 1 MiB | steps/h | 430,100 (375,100) | 499,700 (441,500) | 363,900 (354,400) | 0.86x | 0.83x |
| eight streams of 1 MiB | MB/s | 10,680 (9,077) | 9,684 (9,231) | 10,150 (9,966) | 1.05x | 0.74x |
| allreduce of 1 MiB | ms | 2.92 (3.24) | 3.35 (3.73) | 7.21 (7.37) | 1.15x | 1.21x |
| broadcast of 1 MiB | ms | 1.13 (1.22) | 3.22 (3.49) | 2.09 (2.1) | 1.85x | 1.50x |
| allgather of 1 MiB each | ms | 35.8 (38.3) | 44.9 (45.2) | 62.2 (62.4) | 1.26x | 1.10x |
| main job, 16 ranks as 16 nodes | steps/h | 3,199,000 (2,856,000) | 3,904,000 (3,771,000) | 4,089,000 (4,027,000) | 0.78x | 0.84x |

Sluice's light main job with halos of 16 KiB loses 28% of its speed. The solver's step takes 18% longer, and the allreduce of 1 MiB takes 25% longer.

**These ratios flatter Sluice,** because each peer ran only its likeliest setting. Where a ratio rose, a peer was slower and Sluice was no faster.
The allreduce of 1 MiB overlaps Open MPI's runs, and was behind it in [earlier trials](connections.md#a-second-look-at-speed), so do not count on a gain there.
The host took 0.4 cores during the row with halos of 1 MiB. This is also still loopback, with no wire and no network card.

## What was gained and lost

Since `f397937`, with a rank on every core, the solver's step has become over 3 times as fast, the allreduce of 8 bytes about 10 times, and eight streams 6.6 times.
We also timed the two commits alternately on the main job with its default settings, as 4 nodes of 8 ranks on 32 cores:

| steps an hour, median and range | `f397937` | `a2647a9` | speed ratio |
|---|---|---|---|
| five runs of 3,000 steps | 1,961,000 (1,879,000 to 1,985,000) | 3,112,000 (2,598,000 to 3,204,000) | 1.59x |
| four runs of 2,000 steps, while the host grew busy | 1,847,000 (1,639,000 to 1,936,000) | 2,441,000 (1,205,000 to 3,141,000) | 1.32x |

The newer commit used a third more processor time in the first series, since its waiting ranks spin. Its worst run, during which the host
withheld 17 core-seconds, was slower than any run of the older commit.

These got worse:

- **A recovery on one host is reported as about 1 ms longer.** In the overflow case, with 512 ranks as 64 nodes, the median took 3.3 ms against 2.2, and in the rank-order case 3.4 against 2.4.
  The runs do not overlap. The longest took 5.1 ms against 5.0. Both the recovery and [the way it is timed](../docs/protocol.md#timing-a-recovery) have changed,
  and we have not separated the two. [On 1,000 machines](scale-at-the-release.md) recoveries have become shorter.
- **The allreduce of 8 bytes with 512 ranks and the ping-pong of 8 KiB between nodes once met their targets,** with 2.15x and 0.70x, and now miss them.
  In both rows `f397937` is level with today's Sluice, so it is the peers' figures that moved.
- The ping-pong of 8 bytes on one node took 0.53 µs against 0.34. The two groups of runs may explain that, but an earlier sitting pointed the same way.
- A waiting rank uses four times as much processor time over a wait of 2 s, and an idle agent nearly twice as much. Both are well under their limit.

## On real machines

See [the main job at scale](scale-at-the-release.md#the-main-job). Round trips there take milliseconds, and the gains that this page shows on loopback do not carry over.

## libfabric against our own TCP path

We have no RDMA hardware, so **these figures say nothing about the speed of RDMA**. They are of [`--bulk libfabric`](../docs/rdma.md) on two
providers that work over TCP, on loopback. They show that such a provider is no better than the default path: one stream is level
with it, and eight at once are 17 to 27% slower.

| 1 MiB messages between 2 nodes, MB/s | provider | libfabric | `--bulk tcp` | speed ratio |
| --- | --- | --- | --- | --- |
| one stream | `net` | 2,423 (2,359) | 2,211 (1,988) | 1.10x |
| one stream | `tcp;ofi_rxm` | 2,281 (2,074) | 2,282 (2,206) | 1.00x |
| eight streams, 16 ranks on 16 cores | `net` | 7,116 (6,884) | 9,710 (9,251) | 0.73x |
| eight streams, 16 ranks on 16 cores | `tcp;ofi_rxm` | 7,704 (7,576) | 9,330 (8,392) | 0.83x |

A cell is the median of five alternating runs, with the worst in brackets, at commit `4fc6e1d` with libfabric 1.17, on an otherwise
idle virtual machine with 32 cores of AMD EPYC. With one stream the runs of the two paths overlap, so the 1.10x is not a gain. No message
fell back. Through libfabric the receiver copies each byte once more, and the agents carry three packets for each 512 KiB; we have not
measured how much of the gap each explains. `make bench BENCH_OPTIONS="'libfabric-*'"` runs these cases alone, and `sluice check`
times the path on your own machines.

## A cost that no row measures

While a pool is full of messages that the program wants only later, each receive from a held sender costs a round trip ([journal](latency.md)).
A receive that is posted early costs one more for each held sender that it could match. On loopback, 1,000 wildcard receives that three senders served one at a time
took 0.08 s, and 30,000 took 0.9 s ([journal](news-with-a-tag.md)).

## Trade-offs

| question | answer | journal |
|---|---|---|
| global or local recovery | Within 1% in steps an hour, at `0773d79`. Local helps only bystanders, so global is the default. | [routing-and-radix](routing-and-radix.md) |
| one copy or two, on one machine | Two where the sender is at hand to make the first, and otherwise one, by `process_vm_readv`. | [copies-in-a-machine](copies-in-a-machine.md) |
| epoll or io_uring | epoll. Entering the kernel is about 1% of the time. | [latency](latency.md) |
| spinning or sleeping | Spin for 2 ms, if every rank has a core and waits are short. An agent without one borrows that of a waiting rank. | [waiting](waiting.md), [rank-on-every-core](rank-on-every-core.md) |
| how much credit | 2 MiB standing and 8 MiB on loan, and less while a pool is nearly full. More can be faster, but is resent at an overflow. | [credit-end-to-end](credit-end-to-end.md), [collector-intake](collector-intake.md), [second-thousand](second-thousand.md) |

## Measuring it again

```
git worktree add ../baseline f397937 && cp -r bench/micro ../baseline/bench && make -C ../baseline
make bench BENCH_OPTIONS='--baseline ../baseline/build'        # writes out/bench/

# As root, with an MTU of 1,500 bytes:
unshare --net sh -c 'ip link set lo up mtu 1500 && bench/driver/compare.py --quick --repeats 3 "main-32-*" large-collectives'

bench/driver/redraw.py bench/results/2027-01-05-a2647a9.json --plot journal/speed-at-the-release.png
```

The last line prints this page's first table and draws its plot. [The raw results](../bench/results/README.md#one-host) have every run behind it, and each setting that was tried for the peers.
