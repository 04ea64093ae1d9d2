# A short pause of an agent hides a long stop of its rank

**Found by.** A tester of the core, on the running system. `1c29f27` has it too.

**How it showed.** A rank was stopped for 11.5 s. Its agent paused for 1.5 s across the end of that. The job went on and finished with the right results, where P6 demands that it fail.

**Cause.** Only the agent judges a rank, by the age of its latest heartbeat. A rank that wakes first overwrites that.

**Still open. No fix was built, since the one in sight would end healthy jobs.** The agent sees nothing while it is paused, so the rank would have to judge the gap between its own heartbeats afterwards.
It must leave out its waits for a processor, which today [are only a delay](cpu-quota-kills-job.md), and knows those only from the kernel's count. That count is too low on an overloaded host:
[we measured](starved-agent-kills-job.md) a gap of 35.1 s of which only 22.8 s were counted. A rank would take the other 12.3 s for a stop, and end its job.

That argues against this fix, and does not prove that there is none. A rank might judge only a gap with next to no counted wait, which has not been tried. A job that outlives such a stop loses nothing.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_rank_is_stopped_too_long_while_its_agent_pauses`.
