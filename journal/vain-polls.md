# A poll that finds nothing

## The problem

On one node `MPI_Test` of a pending receive ran at 0.55 of the best peer's speed, and `MPI_Iprobe` at 0.50, against an aim of 0.8. Programs make such calls between pieces of work, often millions of times.

**The roofline.** A poll must read the inbox's next cell, the flag that asks for attention, and the job's state. That is three loads from the cache. Ours took 500 to 600 instructions, spread over a dozen
functions, and two locked ones for the lock that keeps the progress thread out. On the same processor the survey's loop around a test of a null request takes 11 ns.

## The options

| | Why not, or why |
|---|---|
| Trim the path again | [Two passes](cheap-calls.md) had halved it. What is left is the lock, the check of the handle, and the matching. |
| A lock that is biased towards the program | It saves at most 18 ns of 65 to 78, so neither call would reach 0.8. |
| Read the request's `done` without the lock | Every request would need an atomic flag, another thread may move the table of requests, and it does nothing for a probe. |
| **Remember the answer for as long as nothing happens** | Chosen. It reads no request and no queue, so it holds under `MPI_THREAD_MULTIPLE` too. |

The engine counts *moments*: each call, each round of progress and each status is one. A thread notes the moment of each poll that was in vain and left the rank at rest.
While all moments since have been such polls of its own, and there is no news, the answer stands. A table of 32 places lets a program go round several requests or patterns.
The watchdog's status ends a lull, so that `sluice status` still sees a call.

| ns, 8 ranks on a Zen 5, medians of five runs in turn | before | after | Open MPI 5 | MPICH 4 |
|---|---|---|---|---|
| `MPI_Test` | 65 | 16 | 38 | 45 |
| `MPI_Iprobe` | 78 | 19 | 109 | 42 |
| a ping-pong that waits by `MPI_Test`; by `MPI_Iprobe` | 587; 746 | 585; 761 | 465; 672 | 668; 727 |
| a plain ping-pong | 521 | 528 | 463 | 681 |

**What it costs.** Each call stores the count, which is within the noise above. A thread that polls has 800 bytes more. A rank that polls now mostly counts as outside a call,
so an urgent packet wakes its progress thread more often.

**Where it does nothing.** The first poll after any other call takes the lock, as do `MPI_Testall` and its kin. So does a rank that shares its core, has a collective or a long send pending, or belongs to a
job of several machines, where a poll has sockets to look at and a core to yield. There asking the table only costs: a test took 495 ns against 473, and a probe 590 against 511,
or 520 against 486 in the best of seven runs. Those builds also differ in their lanes.

`mpi.repeated_polls` fails if a call is not counted, if the questions are not compared, or if a new lull keeps the old one's answers. We tried each.
