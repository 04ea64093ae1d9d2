# A rank stayed on a core that another program kept busy

**Found by.** The suite: `launch.binding` once waited 60 s in vain under ASan, on a quiet host.

**How it showed.** Four ranks on four cores did nothing but sum, beside a busy loop on the core of rank 2. That rank waited for its core for half of the time, and yet stayed, against the manual.
With the four cores to themselves it was still there after 3 s in 9 of 10 runs, and under ASan after 2 s in 6 of 8. No result was wrong.

**Cause.** A rank left after losing four time slices within 50 ms, but counted only those that it lost in a spin. The rank that all others wait for hardly spins.
We timed every gap of 2 ms or more. Of about 120 slices lost in a second, some 10 fell into spins, and most of the rest between two spins. Under ASan the rank often settled into another state:
having given up long spins, it slept, was woken at once, and then waited out the busy loop's slice, about 90 times a second.

**Fix.** All three count. Between spins, the lost time is what the clock has gained on the whole process's processor time, if the thread has not slept. So neither computing nor the library's own threads count.
After a sleep, it is the time since the doorbell was rung. A busy hypervisor [delays that too](../stolen-time.md), so it counts only within a second of a slice that is proven lost.
In 60 trials each with and without ASan, the rank then left within 0.35 s, and mostly within 0.1 s. A rank with long steps [still stays](computing-rank-stays-on-a-busy-core.md).

**What failed on the way.**

- 1de659c8 made rank 0 lag in the test, so that the others would spin. That hid the bug in most runs, and is undone.
- Counting only the slices between spins cured the release build. Under ASan the rank still stayed for over 1 s in 7 of 40 trials.
- The kernel's own count, in `/proc/thread-self/schedstat`, has all three. We did not build that, since the program's thread would keep opening a descriptor among the program's own.

**Test.** `test_a_rank_leaves_a_busy_core_and_tries_it_again` in `launch.binding`, with its first workload. `LostTime.ARankLeavesItsCoreIfAnotherProgramTakesItBetweenSpins` and
`LostTime.LateWakeUpsCountOnlyOnACoreThatIsKnownToBeCrowded` force the two cases.

**Cost.** Whoever wakes a sleeper reads the clock before that system call. A rank with the default binding makes one more system call a millisecond while it waits. It was timed only [together with the other fixes](../cost-of-the-fixes.md).
