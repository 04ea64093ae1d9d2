# A test that stops a process failed when its shell exited

**Found by.** A developer of the launcher, for whom `fault.processes.Fatal.last_rank_killed_as_the_job_ends` failed once.

**How it showed.** That test and `inner_agent_stopped_for_good` failed in one run, whose output was not kept. In 339 further
runs it failed twice, both in the same second, with "waited 9 s in vain for the other ranks to finish".

**Cause.** It is not in Sluice. Those runs had been started with `nohup ... &`, and their shell exited at that moment. When a
process group is orphaned while one of its members is stopped, the kernel sends SIGHUP and SIGCONT to all of them. So the
rank that the test held went on, and the job ended well. Forcing that moment failed this test three times of three, and the
other one too.

**Fix.** `tests/README.md` says to use `setsid` for a run in the background. No test has changed.

**Review.** A rank of a job in the background was stopped, and the job's shell then exited. Under `nohup` the rank went on, and under `setsid` it
stayed stopped, as the entry says. The two tests were not rerun.
