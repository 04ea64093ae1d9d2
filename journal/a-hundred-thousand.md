# What breaks first at 100,000 processes

**Nothing on this page was measured on real machines.** The times are simulated, and the sizes are
read from the code. They are of commit 2b97a3a. On 1,000 real machines, which are busy and uneven,
[a recovery takes over three times as long](scale-at-the-release.md) as it does here.

`tests/incast_model` runs the shipped endpoints, flows, links and tree in virtual time. Each machine has
one core, which pays 75 µs and 3.5 ns a byte to send a packet, and the same to receive one; a round
trip takes 1 ms. Those costs were fitted to bare sockets on 300 machines. No machine stalls, and no rank
computes. Every rank sends 8 KiB to one late collector on the last machine, whose pool is nearly full.

    build/tests/time_incast --machines 12500 --ranks 100000 --steps 2 --late-ms 400    # 4 minutes, 14 GB

| machines | ranks | two recoveries, ms | as reported | intake, MB/s | links | link buffers, MB |
|---|---|---|---|---|---|---|
| 1,000 | 8,000 | 14, 15 | 19, 20 | 160 | 79 | 0.9 |
| 2,000 | 16,000 | 15, 15 | 21, 21 | 134 | 105 | 2.0 |
| 4,000 | 32,000 | 15, 16 | 21, 21 | 120 | 142 | 1.9 |
| 12,500 | 100,000 | 18, 18 | 26, 25 | 63 | 239 | 15.3 |

The job runs at every size, and links and their buffers stay affordable. These give way, in this order:

1. **"Every recovery under 100 ms", wherever many machines stall at once.** A recovery can fence 2% of the machines, which
   is ample for stalls that strike independently. But on shared hosts a tenth or more of the machines
   [stall together](fence.md#why-some-still-take-over-100-ms), and then it waits. `--recovery local` waits for nobody.
2. **The join** (not simulated). Machine 0 sends every machine the list of all, at some 25 bytes each:
   25 MB at 1,000 machines, and 3.9 GB at 12,500. That is 14 s of its core, and it queues all of it at
   once. It also needs a descriptor for each machine. The list [now travels down the tree](machine-list.md). Once
   joined, all links are up in 0.3 s.
3. **The collector's memory outside its pool.** It keeps 0.9 KiB for each held channel: 90 MB for
   100,000 senders, more than the pool. An idle one takes about 80 bytes.
4. **The collector's intake.** A nearly full pool grants each sender its one message separately, and with
   222 neighbours few of those share a packet. A step takes 77,000 packets and 12.9 s, of which the bytes
   account for 2.9 s. At this size a program needs more collectors.

What else grows with the job is harmless. Each rank has a table of 16 bytes for every rank (1.6 MB), and
`MPI_Comm_split` gathers 8 bytes from each. An agent has 16 bytes of flow tables, an address and a name for every
machine. Small messages do get slower: beyond about 100 bytes they must first ask for credit, unless
their pair is heavy.

## How far to trust it

With 1,000 machines and 4,096 ranks, the middle one of three recoveries takes:

| change | ms | as reported |
|---|---|---|
| none | 14 | 19 |
| an empty pool, and so the larger credit, and three messages from each rank | 14 | 20 |
| twice the cost for each packet | 22 | 30 |
| 3 ms before an idle agent gets its core | 48 | 70 |
| both of the last two | 55 | 78 |
| direct links instead of relays | 13 | 19 |

Direct links took 101 ms before [recoveries were made quiet](quiet-recovery.md). They have not been measured on real machines since.
