# Where ranks outnumber cores

**Problem.** `main-512`, which has 512 ranks as 64 nodes on 32 cores, runs at 1.32 times the best peer's speed, and its target is 1.5. [Earlier trials](waiting.md) had left the gap unexplained.

**Outcome.** The gap is explained, and the target is still missed. Two changes help other crowded jobs by up to four times. They are kept.
Commit `cb939e00` has every switch and script of this entry, as a patch to ab0227f3.

Unless it says otherwise, a figure is the median step in ms of two or three alternating runs on an idle Zen 3 of 32 cores, with new seeds and every byte checked. Such runs differ by about 3%.

## What a step of main-512 does

All cores were sampled, and the samples of some 50 steps laid over each other. That slows a step from 21 to 23.7 ms.

| | core-ms | cores busy in each 2 ms |
|---|---|---|
| the program's arithmetic | 223 | 19 21 21 20 17 10 3 0 0 0 0 0 |
| the ranks' other work | 92 | 3 4 4 5 6 8 9 5 1 1 0 0 |
| the kernel, in ranks | 38 | 3 2 2 2 2 3 3 2 0 0 0 0 |
| 63 agents | 147 | 3 5 5 5 7 9 12 12 7 5 3 2 |
| the busiest collector's agent | 13 | .3 .1 .2 .2 .3 .5 .6 .9 **1 1 .9** .5 |
| idle | 237 | 4 0 0 0 0 1 3 11 **22 25 27** 17 |

For 14 ms all cores are busy. Then nearly all stand idle while one agent takes in 11 MB. The two parts hardly overlap, since a rank sends its results only once its four neighbours
have computed. A fair scheduler probably adds to that, by running it again only after all who have not.

**The roofline.** The arithmetic alone takes 7 ms, and all of today's work 16 if no core were idle. The target needs 12% off the step. That agent spends 21% of its time on tags, 17% on copies,
15% in the kernel's copy and 11% on waking others. Of all agents' 1,870 writes a step, 560 carry only credit or acknowledgements, and so do 76 of that agent's 118.
Checking no tags at all, anywhere, gains 9% (21.3 to 19.3). So no one item is large enough.

## What was tried on it

| Trial | before | after | |
|---|---|---|---|
| three threads read the agent's links and check their tags | 21.3 | 21.1 | The agent still did over half of that. A flood of 32 ranks as 8 nodes without lanes went from 31.3 to 26.7. |
| a flooded agent puts off small credit and quiet acknowledgements (busy Zen 5) | 21.0 | 20.7 | Its writes for acknowledgements fell from 38 to 10, and those for credit not at all. |
| agents keep the default time slice | 20.2; 21.8 | 19.9; 21.0 | A recovery needs them to preempt. |
| agents and ranks as batch jobs | 20.1 | 19.4 | likewise |
| a node wakes its ranks one or two at a time, for earlier results | 20.8 | 21.2, 21.1 | The tail stayed, and the agents' work rose from 147 to 190 core-ms. |
| the collector spins; its agent does | 20.8 | 20.5; 21.0 | |
| the agent stores past the caches; reads 128 KiB at a time | 21.3 | 21.2; 21.1 | |
| rings rewind after 32 KiB; `MPI_Isend` does not wake the agent | 20.2 | 20.7; 20.5 | |
| eight times the standing credit; a full mesh; writers hold back | 20.2 | 20.4; 21.0; 20.9 | |
| each node bound to 1, 4 or 8 cores | 20.1 | 23.6, 20.2, 20.5 | |
| ranks yield once; ranks and agents 1,000 times | 20.5 | 22.1; 22.7 | |
| agents nap for 0.1 or 0.5 ms, to gather more | 19.7 | 21.4, 23.4 | |
| the threads, slice, stores, credit and collector's spin together | 21.8 | 20.0 | |

The last row is 8% for five mechanisms, and would still miss. None was kept. Lanes were not tried again here. With 4,096 ranks as 512 nodes, single runs had median steps of 205 and 226 ms, and 200 with four of the five.

## Two changes for other crowded jobs

The same job on *one* node took as long as on 64, with no socket at all. Its collector spent over half of its time waking writers, 64 at a time, for an inbox that holds 32 results.

**A chain of wake-ups.** The collector wakes two, and each writer that finds the inbox half empty wakes one more. Waking two took that step from 20.6 to 17.8, and the chain to 16.1.
Inboxes of eight times the size gave 16.0.

**Yielding.** A rank or agent whose waits average under 1 ms polls for 0.3 ms, and yields between looks. Yielding for 20 ms was a third slower on uneven work, since a core that yields takes none from others.
Yielding whatever the average gave 13.7 against 15.7 on that one node, but even one yield cost 8% on 64 nodes.

The *other loop* has uneven work and sizes, and three collectors, which receive by rank, by wildcard and ahead. The 0.3 ms was chosen on it.

| ranks as nodes | without | with both |
|---|---|---|
| main job, 512 as 64 | 21.2, 21.4, 21.0 | 21.0, 21.3, 21.5 |
| its median recovery | 3.5, 3.6, 3.5 | 3.5, 3.3, 3.5 |
| 512 as 1 | 21.5, 21.3, 21.8 | 17.1, 17.5, 18.0 |
| 128 as 16 | 6.2, 6.1, 5.7 | 6.4, 5.8, 5.8 |
| 64 as 8 | 3.67, 3.64, 3.77 | 3.22, 3.26, 3.34 |
| 64 as 1 | 2.29, 2.27, 2.23 | 2.28, 2.22, 2.26 |
| other loop with 5 µs of work, 64 as 1 | 0.89, 0.97, 0.91 | 0.40, 0.53, 0.39 |
| 64 as 8 | 2.05, 2.01, 2.00 | 1.41, 1.34, 1.33 |
| with 0.2 ms, 512 as 64 | 18.8, 18.2, 19.3 | 19.1, 18.3, 19.7 |
| with 3 ms, 48 as 1 | 15.3, 14.1, 12.9 | 15.6, 13.4, 13.2 |
| with 5 µs beside 32 busy loops, 64 as 1 | 5.1, 5.1, 4.9 | **7.0, 7.1, 7.2** |

The light loop's 99th percentile rose, from 1.3 to 1.9 on one node and from 5.5 to 5.9 on eight.

Because of the last row, a thread that loses a time slice in a yield abstains, for 32 ms at first and up to 8 s. That version ran only on 8 cores of a shared Zen 5, against ab0227f3, with 16 ranks.
On one node and on two the light loop took 0.13 and 0.28 against 0.55 and 1.15. Beside busy loops it took 1.27 against 1.26.

## The bursts, once more

Nothing was changed for the cases of 32 ranks. After the other changes to lanes and calls, a step of `main-32-burst` took 4.91, 4.53 and 4.51 ms, the floor's 3.31, 3.50 and 3.25, and MPICH 4's 6.24, 6.33 and 5.89.
That is 1.38 times MPICH, but MPICH was slower than in earlier sittings, and the floor is further away than it was: 1.37 against 1.27.

In a profile of ab0227f3 the collector spent 30% of such a step in the program, 31% copying and prefetching, and about a tenth waiting. The rest is the library and the kernel, where no function has over 2.2%.
