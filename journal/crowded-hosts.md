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

The last row is 8% for five mechanisms, and would still miss. None was kept. With 4,096 ranks as 512 nodes, single runs had median steps of 205 and 226 ms, and 200 with four of the five.

## Lanes, and an account of the gap

These are mean steps in ms of three alternating runs of b3f35a8d on an idle Zen 3. The switches are in 605176fd.

| Trial | |
|---|---|
| as it is; `bd9037a` | 19.7, 20.0, 19.9; 20.1, 20.0, 20.5 |
| lanes, although ranks share cores | 23.2, 22.6, 22.9 |
| those, and a waiting rank pumps until 30 µs pass without much work | 21.9, 22.0, 22.2 |
| that, and writers hold back for the collector | 21.9, 21.6, 21.8 |
| that, with 20 ms | 28.2, 31.1, 30.3 |
| agents at nice -15, which needs privileges | 21.4, 21.4, 21.6 |
| no ample credit | 20.3, 20.6, 20.4 |
| no agent checks a tag, which bounds what helping with tags could gain | 18.4, 18.2, 18.7 |

Lanes lose, with their limits unchanged. A machine has 48, and the collector's 63 senders would need 252, so most results must still pass through its agent. In a short run on the Zen 5, lanes carried 20,714 packets for 88,808 messages.
Ranks that check tags for the agent could gain 8% at most, and were not built.

Taking parts of the job away, a few minutes later on the same machine, divides the step:

| Part | How it was measured | ms |
|---|---|---|
| arithmetic, halos and the sum, with 16 ranks on a core | `--burst 0`: 13.1, 12.8, 13.0 | 13.0 |
| what the results add even without sockets | one node: 16.0, 16.5, 15.8 | 3.0 |
| checking tags | the last trial above | 1.5 |
| the rest of the way through agents: TCP, copies, making tags, credit and wake-ups | the remainder | 2.4 |
| | | 19.9 |

From a lead of 1.22, the target is a step of 16.2 ms. **So the gap of 3.7 ms is nearly all of the 3.9 that 64 nodes cost more than one.** It would take TCP with tags as cheap as shared memory.
With halos of 8 bytes the step took 18.6 ms, and 12.9 without results too. Without arithmetic it took 16.6.

## Recoveries with 512 ranks

They are 5 to 10% longer than `bd9037a`'s, and **we found the phases but no single cause.** The job is the driver's `overflow` with `--late-ms 70`. Each row has the medians in ms of about 108 recoveries
in seven alternating runs on that Zen 3, or of 85 in five on a Zen 5.

| | recovery | alert | drain | resume | longest |
|---|---|---|---|---|---|
| Zen 3: `bd9037a` | 3.12 | 0.53 | 1.52 | 1.04 | 5.5 |
| b3f35a8d | 3.31 | 0.55 | 1.57 | 1.13 | 7.0 |
| agents never yield | 3.30 | 0.55 | 1.58 | 1.14 | 6.6 |
| ranks never yield | 3.37 | 0.58 | 1.61 | 1.13 | 8.6 |
| no ample credit | 3.35 | 0.56 | 1.55 | 1.11 | 6.8 |
| those three | 3.33 | 0.56 | 1.61 | 1.13 | 7.7 |
| an agent's time slice is 0.1 ms | 3.45 | 0.59 | 1.65 | 1.21 | 5.8 |
| Zen 5: `bd9037a` | 1.47 | 0.28 | 0.75 | 0.45 | 2.0 |
| today's | 1.60 | 0.28 | 0.82 | 0.49 | 2.2 |
| an agent passes on an alert, stop or resume before it reads more sockets (7b4e1e49) | 1.54 | 0.28 | 0.79 | 0.47 | 2.3 |

The resume is 9% longer on both, and the drain 3 to 9%. We had suspected the yields, and two runs on the Zen 5 seemed to agree; seven did not. The last row gains 4%, less than its runs differ by, so 2dc35a84 takes it out.

In one profile of each, the agents used 11% more processor time than `bd9037a`'s, and the program 3% more, with no function standing out. Each wave passes through all 64 agents, so that would fit.
Restoring [the guess from the last burst](slow-network-intake.md#each-kind-of-credit-switched-off) showed nothing, but on a host too noisy to tell. Bisecting on an idle machine is the next step, at seven runs for each commit.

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
