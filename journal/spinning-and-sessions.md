# A spin rule that cannot latch, and a yield that reached nobody

Figures are µs a step of the main job, as the median of three alternating runs on an idle 32-core virtual machine. The job has 32 ranks as 4 nodes unless it
says otherwise, and is of the commit before lanes. Runs of one setting differed by up to a fifth in the light job, and by a tenth in the others.

## The latch

**Problem.** A thread gave up its long spin when its waits averaged 0.5 ms. But sleeping makes the waits of all ranks longer. Where a wake-up is slow, as under
a busy hypervisor, three stalls put a job to sleep for good. We emulate that with a random delay of 300 µs on average after each sleep of a rank.

| The long spin ends | 16 as 16 | that, waking slowly | light, waking slowly | light, beside a busy loop on each core |
|---|---|---|---|---|
| at a mean wait of 0.5 ms, as before | 942 | 2,485 | 3,709 | 2,151 |
| at 8 ms | 935 | | | 4,213 |
| at 8 ms, and slow yields count only if the run queue explains them | 908 | 942 | 1,418 | 3,896 |
| at 8 ms, or at 30% of the time in the run queue | 942 | | | 3,841 |
| MPICH | 893 | | | 4,032 |

So the rule of the mean was what made us fast beside busy loops. The share of time in the run queue cannot replace it. A rank with a session of its own loses only
a few percent of its core, but loses it in whole time slices, and among 32 ranks one is nearly always doing so. A sleeper gives the other program that time when nobody needs it.

**Kept:** the mean of 0.5 ms applies only for two seconds after a gap of 1 ms in a spin that the kernel counts as time in the run queue. Otherwise the limit is 8 ms, which
spares the processor in long waits. A stall of the hypervisor is no such gap, and a latch after real crowding ends by itself.

## The yield

**Problem.** The same runs showed the light job at half its speed, with any rule. [A session for each rank](launcher-sessions.md) had just arrived. `sched_yield` only reorders the threads
of one scheduling group, so a spinning rank no longer gave its core to the agent. Ranks under MPICH's `mpiexec` have always had their own sessions, so it cannot have worked there either.

We tried handing the core over by sleeping. These are 8 ranks as 2 nodes on 8 cores of a busy host, with all messages through the agents:

| | light | `--burst 64` |
|---|---|---|
| sessions and yields | 588 | 5,037 |
| no sessions | 312 | 2,935 |
| a session for each agent too | 364 | 3,305 |
| a rank sleeps while the agent shows that it is on the rank's core | 547 | 2,825 |
| **while the agent is awake, and last ran there** | 308 | 2,079 |
| whenever the agent last ran there | 336 | 2,518 |
| that, and the agent never spins | 451 | 2,476 |

The fourth row fails because an agent that has been woken cannot show anything until it gets the core.

## Together

| | light | defaults | light, beside busy loops | light, waking slowly |
|---|---|---|---|---|
| no sessions, and the old rule | 546 | 1,096 | 3,291 | |
| sessions | 1,137 | 1,521 | 2,030 | |
| and handing over by sleep | 628 | 1,274 | 1,960 | |
| **and the new rule** | 608 | 1,268 | 1,892 | 1,247 |
| that, but the agent borrows no core | 842 | 1,305 | 1,784 | |
| MPICH | 538 | 1,052 | 2,817 | |

Sessions therefore still cost an idle host 11 to 16% where the agent carries the traffic, and gain a busy one 1.7 times. One session for each machine would keep
the yield and some of that gain. It was not built, because lanes take the agent out of these cases.

**Lending cores stays,** as the fifth row shows. **So does the loose binding.** Beside a loop on every core it gains nothing that we can measure. Beside one loop, 1,500 steps of 8 ranks as 2 nodes took 1.95 s with it and 1.88
without. But where sessions have no effect, as under a cgroup's CPU controller, they took 2.62 and 3.01 s; we emulated that by giving the ranks none. The patch with these switches is gone.
