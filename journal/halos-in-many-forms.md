# Halos in the forms that programs use

## The problem
One rank on each node, and threaded ranks, ran at 0.70 to 0.78 of the best peer on programs that nobody had tuned for. The aim is 1.0.
**It is met where several threads wait in calls, which were twice as slow as they need be. With one calling thread it is still missed.**

## Method
A step is 50 µs of work, four faces on a periodic grid that are filled and checked, and a sum. The jobs had 16 cores of an idle AMD EPYC, as 16 nodes of one rank, or as 4 of one rank with 4 threads.
MPICH 4 and Open MPI 4 had the driver's first setting, and each rank its own cores. The figures are the mean µs a step in three runs in turn, and the ratio is of their medians. The program is in the commit "Trial: time halos, and play a busy hypervisor with its slow wake-ups".

| Form | Face | 960cbcf4 | Now | The better peer | Ratio |
|---|---|---|---|---|---|
| `MPI_Isend` and `MPI_Waitall` | 4 KiB | 188, 203, 188 | 183, 174, 182 | 161, 176, 179 | 0.97 |
| | 16 KiB | 259, 242, 251 | 266, 244, 257 | 205, 195, 199 | 0.77 |
| | 32 KiB | 354, 335, 342 | 373, 340, 359 | 238, 223, 232 | **0.65** |
| subarrays | 16 KiB | 284, 271, 265 | 261, 270, 267 | 231, 243, 236 | 0.88 |
| persistent requests | 16 KiB | 264, 239, 241 | 243, 232, 240 | 193, 195, 202 | 0.81 |
| a loop of `MPI_Testall` | 16 KiB | 287, 252, 267 | 239, 233, 242 | 201, 187, 188 | 0.79 |
| `MPI_Sendrecv` | 16 KiB | 249, 226, 266 | 226, 208, 237 | 210, 186, 194 | 0.86 |
| threads, of which one calls | 16 KiB | 171, 157, 157 | 168, 155, 169 | 157, 161, 171 | 0.96 |
| | 64 KiB | 338, 345, 364 | 331, 399, 319 | 249, 280, 271 | 0.82 |
| each thread swaps a face | 16 KiB | 514, 438, 819 | 195, 205, 248 | 268, 272, 228 | **1.31** |
| | 64 KiB | 755, 625, 607 | 385, 406, 363 | 421, 421, 420 | **1.09** |
| and polls for it | 16 KiB | 803, 971, 1,060 | 268, 212, 233 | 173, 252, 239 | 1.03; 0.75 by median steps |
| | 64 KiB | 838, 813, 955 | 398, 368, 441 | 343, 331, 340 | 0.85 |

The driver's cases, in the same sitting and against MPICH 4 alone:

| µs a step | 960cbcf4 | Now | MPICH 4 |
|---|---|---|---|
| `stencil-16-light` | 498, 512, 544 | 501, 511, 514 | 426, 486, 516 |
| `stencil-16-wave-32` | 343, 351, 362 | 350, 352, 362 | 283, 295, 296 |
| `stencil-threads`, where one thread calls | 701, 752, 755 | 679, 760, 819 | 592, 679, 726 |
| `main-32-small-halos` | 373, 382, 394 | 361, 365, 369 | 489, 529, 568 |
| `main-32-flood` | 19,104, 19,648, 20,314 | 16,230, 18,994, 19,484 | 42,076, 42,342, 43,606 |

## What each change gained
These are from 12 cores of a shared Xeon.

**A thread yields for the rank's lock.** It used to sleep at once, and each sleep cost more than the call that it waited for. [One poller](one-poller.md) by itself had changed nothing here. Median µs a step, in two runs:

| Face | It sleeps at once | spins for 30 µs | for 200 µs | yields for up to 300 µs, which stays | Open MPI |
|---|---|---|---|---|---|
| 1 KiB | 270, 253 | 161, 147 | 112, 114 | 134, 110 | 176, 170 |
| 16 KiB | 314, 341 | 221, 242 | 143, 158 | 145, 171 | 181, 187 |
| 64 KiB | 510, 542 | 455, 483 | 259, 269 | 290, 258 | 312, 324 |

A plain spin would waste its whole length where the holder shares the core. The price is processor time, and only where two threads are in calls at once.

**Agents tick at the same moment.** They were meant to, but the event loop rounded each wait up to whole milliseconds. Sorted by their place in the tick's 5 ms, the steps of 1.25 ms took 60 to 100 µs longer; now those of 0.5 ms do.
In one pair of quiet runs the mean step went from 192 to 174 µs, and MPICH took 171. In a disturbed pair they were level, and the tables above show 0 to 10%. It helps only nodes that share a clock, so **real machines gain nothing.**

**What did not help:** a poll that yields the lock whenever another thread wants it. With faces of 16 KiB, 174 to 189 µs against 177 to 182 and one disturbed run.

## What stands in the way
MPICH is at [the floor of TCP](pushes.md#the-roofline), and the gap to it grows with the bytes: 6, 58 and 127 µs at 4, 16 and 32 KiB, or **about 1 µs for each KiB that a rank sends.** The forms add nothing to it.
Each byte sent is tagged and checked, and copied for a possible rejection; on a lane it is also copied into the ring and out of the arrivals. [At 7 GB/s](what-holds-halos-back.md#the-account) the two tags alone are 0.3 µs a KiB.
So with authentication, the floor at 16 KiB is about 199 + 19 µs, a ratio of **0.91,** and at 32 KiB 0.86. On the Xeon, faces of 28 to 48 kB showed no step at the thresholds of pushes and loans, so moving those is no cure.

A trace of `stencil-16-light`'s busiest sender showed its batches beating MPICH's writes, at 110 µs for 32 results against 255, of which one slow write had 58. The step then waits for the collector, whose time is spread over reads, tags, copies and four writes of credit.
A tick of an agent takes some 21 µs of its rank's core, in no one place. On many machines with clocks of their own, some tick will fall into every step.
