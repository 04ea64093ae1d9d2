# Large messages (2027-01-04)

All figures are from one 32-core Xeon that other work was loading. Variants ran in turn, three or four times
each, and medians are given. Runs differ by 10 to 20%, and sometimes far more.

## On one machine: one copy, or two through the inbox
A matched message over 64 KiB can be read from its sender with `process_vm_readv`, or be pulled in chunks through
the receiver's inbox. The second is also the fallback. Commit 242ecab uses it always, and 3006385 undoes that.
Up to 64 KiB both are the same code.

| `micro large-sizes`, 2 ranks | 65 KiB | 128 KiB | 256 KiB | 1 MiB | 4 MiB | 16 MiB |
|---|---|---|---|---|---|---|
| ping-pong, µs, one copy | 11.9 | 17.0 | 28.6 | 99 | 432 | 2,529 |
| through the inbox | 9.7 | 14.6 | 23.8 | 86 | 370 | 1,413 |
| stream, GB/s, one copy | 8.7 | 9.2 | 9.1 | 6.5 | 4.0 | 3.5 |
| through the inbox | 10.7 | 10.3 | 9.9 | 11.2 | 8.4 | 7.6 |

| all ranks busy | one copy | inbox |
|---|---|---|
| main job, 16 ranks, `--halo 512K`, million steps an hour | 2.50; later 2.22 | 2.45; later 2.27 |
| 1 MiB broadcast, 32 ranks as 4 nodes, ms (two runs) | 2.2, 2.9 | 3.0, 3.3 |
| allreduce | 3.3, 4.1 | 4.1, 4.2 |
| allgather | 44, 50 | 43, 48 |

The guess was that one copy wins everywhere. It loses every two-rank test, by up to half, because the inbox puts
the idle sender's core to work as well. Once every rank has work of its own that gain is gone, and where one rank
feeds several the inbox is slower. It also needs the sender's processor while the sender computes.

**Chosen:** one copy, for programs whose ranks are all busy. Not built: choosing the inbox for a message whose
sender is idle on a core of its own. `tests/e2e/test_large.py` makes the system call fail in three ways, and in
the middle of a job.

## Who makes that copy
With halos of 512 KiB, Open MPI was a quarter faster with the same system call. Our envelope was urgent, so a
receiver that was still filling its own halos had its background thread woken to copy, under the lock that its
next send needed. Now an envelope within a machine becomes urgent only when its sender waits or tests.

| million steps an hour | |
|---|---|
| urgent at once | 2.22 |
| urgent once the sender waits | 2.76 |
| never urgent, which would stall a waiting sender | 2.83 |
| Open MPI | 2.93 |

The price: if both ranks compute, the copy is made at the next wait, or within the 250 ms of a heartbeat.

## Between machines
The sending agent sets the pace of a stream. Its largest cost was the tag; see [link-mac.md](link-mac.md). Now
the kernel has 60% of its time, the copy from the outbox 22%, and the tag 11%. Streaming 1 MiB gives 3.2 to 3.5
GB/s, from 2.5; Open MPI gave 4.1 to 4.3.

Packets that wait for credit or for an inbox are heap blocks, and the first profile showed the agents faulting
their pages in again and again. Letting the heap keep freed memory gave 3.2 against 2.8 GB/s in one comparison
and nothing in two others. It stays, as it is strictly less work.

| also tried, against 3.2 to 3.5 GB/s | |
|---|---|
| 128 KiB from an outbox in each turn, instead of 256 | 3.2 |
| 512 KiB | 2.6 |
| a read buffer of 128 or 32 KiB, instead of 512 | 3.3, 3.1 |
| acknowledging every 128 KiB, instead of 384 | 3.2 |
| half the standing credit | 2.8 |
| the writer of a ring demoting its lines to the shared cache | 2.8; 8 KiB ping-pong 10.8 against 11.0 µs |
| the writer fetching the ring's next lines early | no change that showed |

Not built: handing the replay buffer's pages to the kernel with `vmsplice`. The kernel's clearing and filling of
its own pages is a quarter of the sender's time, but a frame is sealed afresh in place after a reconnect, while
the old socket could still be reading it.

## Later: an idle sender copies after all
On the EPYC a stream within a machine ran at 0.67x of MPICH's rate. Forcing it through the inbox gave 5.8 to 7.8 GB/s
against 4.2 to 4.6, so what was left unbuilt above is now built. A rank that waits on a core of its own, having sent
large messages to just one rank of its machine, says so on its board, and that rank pulls instead of reading. It is
only a hint: if the sender leaves its wait, its background thread serves the pull, as in the fallback.

At first every such offer was taken. The main job with large halos then lost 2 to 9% in four runs out of four, so a
receiver with large sends of its own now declines. Five alternating runs, median and worst:

| one node | before | after |
|---|---|---|
| stream of 1 MiB, MB/s | 3,599 (2,295) | 8,169 (7,542) |
| ping-pong of 1 MiB, µs | 205 (309) | 45 (173) |
| ping-pong of 8 B, µs | 0.46 (0.49) | 0.39 (0.50) |
| main job, 16 ranks, `--halo 512K`, million steps an hour | 1.66 (1.44) | 1.65 (1.55) |
| broadcast of 1 MiB to 16 ranks, ms | 1.97 (2.21) | 1.72 (1.94) |

Only the stream's ranges are apart. The ping-pong of 1 MiB has a fast and a slow group, and in the slow one it is no
better than the old code's best runs, which took 101 and 133 µs.
