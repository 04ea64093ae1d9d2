# Two tests took another process for one that had outlived their job

**Found by.** The suite, before `bed7af62`, once each.

**How it showed.** `fault.collectives.Fatal.machine_killed` said that a process had outlived its job. `cut_while_nothing_is_sent` saw one id stay alive for 45 s, although every rank had finalized.

**Cause.** The rig had [two flaws](../steady-tests.md#two-failures-of-the-rigs). Its list of the processes that were there before a job could miss an orphan, such as the sweeper of the machine that the test had just killed. And it knew a process only by its id, which that host gave out again within about 80 s.
Each makes a sound job fail in just that way. That they caused those two runs is inferred: one log was lost, and nobody saw whose the id was.

**Fix.** The rig also goes by a process's time of birth. It is no fault of Sluice's programs that was fixed, and every test still fails if a process of its job stays.

**Test.** `test_an_older_process_that_a_list_has_missed_is_not_laid_to_a_job` forces the first flaw. Without the fix, a sound job fails with "processes outlived the job".
`test_a_process_that_has_got_the_id_of_an_ended_one_is_not_signalled` forces an id to be used again. Both are in `tests/isolation/test_isolation.py`.

**Cost.** None.
