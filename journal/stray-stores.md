# Stray stores into the shared memory

## The problem

Every rank maps its machine's whole segment, so a program with a bad pointer can write into it. The agent
and the other ranks trusted all that they read there. `tests/launch/failures/test_stray_stores.py` has one rank flip a
bit, or write zeroes or noise, over packet headers, ring counters or boards. At f397937, of its 63 jobs:

| Outcome | Jobs |
|---|---|
| hung with no message | 10 |
| delivered wrong messages | 3 |
| blamed a rank for breaking the protocol | 19 |
| finished | 31 |

Now each one either finishes with the right messages, or ends with a line that says what was overwritten.

## Why range checks were not enough

Bounding `source` and `payload_bytes` protects the agent's heap. But a changed tag is within range and gives a
wrong answer, and a cleared flag is within range and gives a hang. So each word was put into one of three
classes, which `shm/segment.h` lists.

**Words that only the agent writes are read-only in the ranks.** This costs nothing, and the guilty rank
crashes at the guilty instruction. Guard pages at both ends do the same for an array that overruns. Guards
between the rings were left out: they would take two kernel mappings for each ring in each process.

**Words that decide something are checked.** A cell had no room for a checksum, so its stamp shrank from 32
bits to 15 and its length to 17, which freed 32. A stamp only has to tell one lap of the ring from the next.

The ring's counters had no bits to spare. Shorter counters would let a paused writer's compare-exchange succeed
a lap too late. Having the reader compare the tail with its head would fetch the writers' cache line for
every packet. Instead the counters are stored through a one-to-one mixing function. Any change decodes to a
random position, which the existing test for a full ring rejects, so the hot path has no new branch. Each counter has
[a function of its own](bugs/wiped-ring-looks-empty.md), so that they do not agree after one `memset` over them all.

A cleared stamp looks just like a writer that has reserved a cell and then met a slow page fault. No timeout
can tell them apart. So a writer shows which ring it is in, with two plain stores to its own cache line, and the
agent's audit, once a second, looks for a reserved cell that has no writer.

**Hints and wake-ups are renewed.** Every 2 s the watchdog stores its rank's hints again and wakes whichever
thread is due, which then retries all that it waits for. That covers every lost wake-up at once, and adds one
wake-up to an idle rank's eight.

The engine's mutex fitted no class, and has moved to private memory. Peers only needed to know whether the
program is in a call, which is now a hint.

## What the fuzzer found

`tests/fuzz/segment_fuzzer.cpp` runs two real engines and the agent's side on one segment. Within seconds it set
the failure word and cleared it again before the agent looked. A rank had by then failed its calls, and freed
its requests, in a job that went on. A rank now remembers a failure privately.

## What it costs

`micro` on an otherwise idle 32-core EPYC, at 3cc05f9 and 18034b8, in µs. These are medians of seven runs, and the
ranges overlap in every row.

| | Before | After |
|---|---|---|
| 8 B between two ranks of a machine | 0.47 | 0.49 |
| 8 KiB likewise | 2.61 | 2.61 |
| 8 B between two local nodes | 8.6 | 9.3 |
| 8 B allreduce on 8 ranks | 3.07 | 3.37 |

The first row depends on whether the two cores share a cache. In the runs where they appear to, the cost is
plain: 0.31 µs became 0.35. Our guess was that the reader takes the cell's cache line back while the writer
computes the checksum. Computing it before the first store changed nothing, so that was dropped.

## What is not covered

A store into the data of a message that lies in a ring changes that message, as a store into the program's own
buffer would. So does one into a rank's private pool. A checksum would cost a pass over every byte at each end.
