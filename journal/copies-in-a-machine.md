# Large messages within a machine: two copies after all

Figures are µs for 8 ranks on 8 cores of a Zen 5 virtual machine whose other cores were compiling. Runs differ by 20%, so only
large differences count. Every turn writes new data and reads what arrives, except in the row that says otherwise.

## The problem

A broadcast of 256 KiB ran at 0.14 of the best peer's speed, and a halo of 128 KiB at 0.47. [We had chosen](large-messages.md)
`process_vm_readv`, since it copies once. But it pins every page of 4 KiB, under locks of the process that is read. A rank that read
1 MiB from *itself* that way took 73 µs, where `memcpy` takes 21. So one such copy costs more than three plain ones, before any contention.
The roofline of the other way is one plain copy on each of two cores, side by side.

There was a second cause. A sender that began to wait woke its receiver at once. That receiver was usually between two of its own calls,
so its progress thread took the core and the lock from it.

## Trials

Each is one run, with the third best of seven batches. "No hurry" never wakes a peer, which only locates that cost.

| | as it was | no hurry | always two copies | both | no hurry, two copies if the sender is in a call | Open MPI 4 | MPICH 4, eager |
|---|---|---|---|---|---|---|---|
| halo, 100 kB | 363 | 229 | 198 | 202 | 125 | 211 | 109 |
| halo, 4 MiB | 24,504 | 16,578 | 18,633 | 21,708 | 16,813 | 18,301 | 20,840 |
| ring, 256 KiB | 111 | 91 | 91 | 58 | 44 | 86 | 42 |
| the same, with data that never changes | 43 | 49 | 87 | 71 | 59 | 70 | 35 |
| broadcast, 256 KiB | 348 | 267 | 123 | 112 | 101 | 248 | 65 |
| gather, 1 MB | 2,703 | 1,164 | 369 | 316 | 320 | 2,551 | 580 |
| scatter, 4 MiB | 2,933 | 1,549 | 3,485 | 3,818 | 4,367 | 8,639 | 6,103 |
| allgather, 4 MiB | 12,796 | 12,741 | 17,406 | 16,702 | 16,325 | 18,078 | 16,720 |

## What was chosen

- **Two copies up to 2 MiB at a time, if the sender is at hand.** Beyond that the data leaves the caches, and the last two rows lose.
  "In a call" is the wrong test: the sender is still inside `MPI_Isend` when a waiting receiver decides, and then goes off to
  compute. So the sender predicts from its own recent absences, and a program that overlaps still has its memory read.
- **A peer is hurried only after 50 µs,** and only if it has not read the packet. That holds for the clear-to-send too.
- A rank reads itself with `memmove`.

Over 36 such rows, the best of two runs each, the geometric mean went from 668 to 457 µs. MPICH in its best setting had 544.

**The price.** A benchmark that sends the same unchanged buffer again and again was served from the reader's cache, and now is not:
41 to 68 µs at 256 KiB. IMB and OSU work that way, and programs do not. Bare metal with huge pages pins much faster, and we could not measure there.

Chunks of 16 and 8 KiB in place of 64 gave means of 471 and 467, so pipelining within one message is not what limits it.

## On 32 cores

At first the 2 MiB held for each message. Then 32 ranks on an idle Zen 3 ran a halo of 1 MB at 0.63 of the peers' speed. There memory is the limit, and two
copies that miss the cache make five passes over it in place of three. What must fit is all that a rank sends before it next waits. Best of two (commit 7067f56e):

| limit on that sum | 2 MiB | none | 512 KiB | 0: always one copy |
|---|---|---|---|---|
| swap, 256 KiB | 261 | 353 | 282 | 442 |
| halo, 1 MB | 9,570 | 14,644 | 10,286 | 10,556 |
| alltoall, 256 KiB | 13,467 | 21,264 | 15,102 | 13,765 |
| allgather, 256 KiB | 14,018 | 14,074 | 13,964 | 6,325 |
| alltoall, 50 kB; eager in the first column only | 3,856 | 2,903 | 2,161 | 2,262 |

The allgather waits after each block, which began a new sum. So an excess now lasts until the call ends. For the last row, exchanges go by rendezvous from 32 KiB,
which drops the sender's kept copy. Rewinding the inbox after 32 KiB, to keep it in the cache, lost 7% there and gained 7% on 8 ranks.

For short collectives on 32 ranks, recursive doubling took an allreduce of 8 bytes from 7.6 to 6.4 but one of 16 KiB from 72 to 112. Choosing by length would make
ranks that disagree about it hang, so the tree stays.

## The broadcast's tree

A parent now copies once for each child, so a flat tree became the bottleneck. Best of three:

| radix, piece | 8, 256 KiB | 2, 256 | **2, 128** | 2, 64 | 2, 32 | MPICH 4 |
|---|---|---|---|---|---|---|
| 256 KiB | 70 | 45 | 63 | 85 | 74 | 86 |
| 1 MB | 822 | 362 | 294 | 425 | 432 | 253 |
| 4 MiB | 6,188 | 3,010 | 1,301 | 7,371 | 6,226 | 1,833 |

We expected eager pieces to win, since they need no handshake. They lose badly, probably because each is copied a third time and nothing holds
the parent back. The trial's tree was binomial. The one that stays is a heap, so that no rank has over two children on a wide machine.
