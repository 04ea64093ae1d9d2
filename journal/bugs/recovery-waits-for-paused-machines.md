# A recovery waits for paused machines that it does not need

**Found by.** The developers, who had written it down as a limit. An independent tester showed it on the running system.

**How it showed.** Two idle machines of eight, or both roots, were paused for 3 s, and a pool overflowed elsewhere. The recovery took 2.8 s, and ranks that needed nothing from those machines stood still for as long.

**Cause.** `find_fence` leaves out at most 2% of the machines, or one, and only the two roots can decide. So a recovery waits for as long as the overflowed machine, both roots or more than 2% stall.
It may also wait with over about 5,000 undrained links, which has not been tried. The wait for [TCP's 200 ms](recovery-over-100-ms.md#after-a-lost-packet) is mostly gone.

**Still open. A fix was tried and undone.** With a fence of two machines, the first test passed. But that leaves out a quarter of this job, where P3 allows 2%, and so widens [the incomplete drain](recovery-resumes-undrained.md).
Counting a machine as drained once its kernel has acknowledged everything is the same fence by another name: the kernel does that too if only the agent is paused, while its ranks go on sending.
The two roots still held the recovery up in that trial. A third machine could decide for them, but below 100 machines that also needs a fence of over 2%. For larger jobs it has not been built.

**Test.** Expected to fail, in `tests/fault/test_open_recovery.py`:
`test_does_not_wait_for_two_idle_machines_that_are_paused` and `test_does_not_wait_for_two_roots_that_are_paused`.
