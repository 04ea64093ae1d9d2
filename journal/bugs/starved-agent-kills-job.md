# An agent that gets no processor is taken for lost by other machines

**Found by.** The developers, who recorded it as the rest of a bug that they had fixed (bccf75c4).

**How it showed.** It is what remained of [cpu-quota-kills-job](cpu-quota-kills-job.md). In a job of several machines, an agent
that waited for over 10.9 s for a processor ended the job with "machine M was silent". So did a starved agent that a
rank could not see in `/proc`, because that rank had a PID namespace of its own.

**Cause.** Only a process's own kernel knows that it is runnable, and a starved agent cannot say so.

**Fix.** It says so afterwards. For 5 s after it has waited a second or more, its pongs and greetings have a flag, and a peer that sees it drops
[its case in hindsight](short-faults-add-up.md). The agent judges its own pause, less that wait. A rank that cannot see its agent waits for the links' deadline of 20 s.

**Still open** for a wait of over 20 s. Until it ends, no other machine can tell it from a stop, and a stop must be reported within 30 s. The longest
wait that we have measured under a real quota was 14 s.

**A wait that the kernel does not count** ended jobs too. With 4,096 ranks on 1,000 local nodes, on a host that was also compiling, three jobs of three ended because an agent
"was stopped" or "stood still" for 13 to 17 s. We timed each part of the agents' loop in one of them. All of the 387 long gaps that the count left 2 s or more of were in the service's turn, after `MPI_Init`.
One of 35.1 s had only 22.8 s counted. Samples from outside showed agents in state `S` that did not run for up to 14 s, although they wake many times a second.
We infer that a thread which is preempted just as it goes to sleep is neither counted as waiting nor shown as runnable. The same job passes on an idle host.

So an agent now excuses all of a pause that has a counted wait of 3 s, or begins within 10 s of one. A rank that has seen its agent wait that long gives it the links' 20 s. The job of 1,000 nodes has not been run again.
Nothing can force such a wait, so the test stops an agent for 14 s just after starving it. That is also the cost: such a stop is survived. An agent still judges its ranks by the old rule.

**Test.** `RunQueueLog.APauseWithALongWaitIsExcusedAsAWhole`, and `test_a_wait_that_the_kernel_does_not_count_follows_a_long_one` (only in `make test-verdict`). `test_nor_is_an_agent_by_other_machines` and `test_nor_by_ranks_that_cannot_see_it` in `tests/launch/failures/test_starved.py`, and
`LinkVerdict.AWaitForAProcessorIsOnlyDelayUntilTheDeadline`. The simulator draws no starvation.
Expected to fail, in `tests/launch/failures/long_starved.py`:
`test_an_agent_waits_for_25_s` (only in `make test-verdict`).

**Cost.** Pongs and greetings have a new flag. A cut of 11.5 to 20 s is survived if it heals within 5 s of such a wait. A rank in a PID namespace of its own may notice a
stopped or dead agent only after 20 s, and not 11.

**What failed on the way.** Nothing was tried and dropped.

**Review.** The change was read, and its tests were run. No other kind of starvation was tried.

**Probably the same (K122).** On an overloaded host, a machine that a test had paused for 7 s once reported a stop of 11.3 s. Either the test was 4 s late, or the agent had such an uncounted wait after it. We cannot tell which.
