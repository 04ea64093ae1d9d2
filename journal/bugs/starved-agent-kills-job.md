# An agent that gets no processor is taken for lost by other machines

**How it showed.** It is what remains of [cpu-quota-kills-job](cpu-quota-kills-job.md). In a job of several machines, an agent
that waits for over 10.9 s for a processor ends the job with "machine M was silent". So does a starved agent that a
rank cannot see in `/proc`, because that rank has a PID namespace of its own.

**Cause.** Only a process's own kernel knows that it is runnable, and a starved agent cannot say so.

**Still open.** While it lasts, another machine cannot tell this from a stop. If the agent's own word could
overturn [a verdict in hindsight](short-faults-add-up.md), up to 20 s would be survived. That has not been tried.

**Test.** `test_nor_is_an_agent_by_other_machines` in `tests/launch/test_starved.py`.

**Review.** Only read. Its test was run with the rest of its suite.
