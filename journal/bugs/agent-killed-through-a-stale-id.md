# A test's agent got a SIGKILL that was meant for another process

**Found by.** The suite, before `bed7af62`, once.

**How it showed.** `e2e.held_calls.ReverseTags.in_the_pool` lost its agent to a SIGKILL 0.1 s in, while the host's process ids were wrapping within seconds.

**Cause.** Several tests, and Sluice's own agent under `srun`, [signalled processes by ids that could be long out of date](signal-hits-a-reused-id.md). That one of them sent this signal is inferred, and which one is not known.

**Fix.** Those calls go by a pidfd or by the time of birth, as that entry says.

**Test.** `test_a_process_that_has_got_the_id_of_an_ended_wrapper_is_left_alone` in `launch.slurm_wrappers`, and `test_a_process_that_has_got_the_id_of_an_ended_one_is_not_signalled` in `tests/isolation/test_isolation.py`.

**Cost.** None.

**Review.** This stood as "no bug", and a second reader disagreed. That argument covers the few microseconds that remain, and not this failure: the stale ids were real faults, one of them Sluice's. The reader ran nothing.
