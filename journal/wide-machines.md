# Wide machines have smaller rings

**Problem.** Every rank had an inbox and an outbox of 2.06 MiB, and they alternated in memory. A page table covers 2 MiB, so a rank that wrote to every inbox
kept one or two for each. With 192 ranks that was 1.1 MiB in each rank and 210 MiB on the machine, and twice the ranks took four times as much. The rings themselves
could reach 792 MiB.

**Roofline.** A page table takes 8 bytes for each 4 KiB. So the ranks' tables together take L / 512 of all inboxes, and are linear in L only if the inboxes have a fixed sum.

| Option | |
|---|---|
| Huge pages | Shared memory gets them only if the administrator says so, and a ring's untouched pages would then cost memory. |
| Rewind the rings sooner | It touches fewer pages, but each inbox still needs its own table. |
| Send between local ranks through the agent | Its one thread would copy everything. |
| **A fixed sum for the inboxes, which lie side by side** | Chosen. |

## The sum

These are 384 ranks as 2 nodes, on 16 cores. The flood is `main_job --collectors 1 --burst 24 --busy-factor 1`, in four alternating runs. Memory is from `bench/growth alltoall:8192`.

| ring, KiB | a rank's page tables, KiB | shared pages that the agent has touched, MiB | the flood's intake, MB/s |
|---|---|---|---|
| 2,048, as before | 1,096 | 432 | |
| 2,048, side by side | 934 | 429 | 2,113 to 2,721 |
| **1,024** | 545 | 281 | 2,161 to 2,556 |
| 512 | 355 | 173 | 1,723 to 2,310 |
| 256 | 258 | 108 | not run; a plain incast took twice as long |

So a machine's inboxes get 192 MiB, which changes nothing up to 96 ranks. With 384 ranks on a node a rank's tables fell from 1,992 KiB to 547.
We had expected fewer page faults to speed up an alltoall, but its time did not change.

**The size is in the ring,** where a stray store could change it and misplace payloads. So it is scrambled like the counters, and a damaged size makes the ring look full and its
packets damaged. The writers and the reader each have a copy in a line that they read anyway.

**Checks.** `e2e.growth` runs 200 ranks on a node. Small rings meet lanes only on a host with over 96 cores, so we also forced rings of 256 KiB once, and ran 240 of the MPI and end-to-end tests.
One failed because of that: it sends 9.4 MiB to a busy rank, and counts on the inbox for what exceeds the documented 8 MiB. A wide machine has that much less slack.

## The agent's thread

The agent looks at every outbox in each turn, which we expected to be the limit. It is not. A ping-pong through two sleeping agents took 123, 117 and 124 µs with 8, 64 and 192
ranks on each. In the main job with 192, those looks were 4% of the agent's samples, and copying, tags and the kernel most of the rest. So no bitmap of busy outboxes was built.

What limits it is the same at any width: about 5 µs for each packet of 8 KiB. A dense alltoall of large blocks among many machines can reach that, since lanes serve only a few peers.
[Bundles](alltoall-by-sites.md) cut its work for small blocks by up to three times. **No machine with a core for each of 64 or 192 ranks was measured,** so neither were lanes or a spinning agent at that width.
