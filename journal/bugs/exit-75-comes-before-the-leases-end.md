# With its restarts used up, a front asked for a rerun while a lost machine still had its lease

**Found by.** The developers, by reading, after a tester's lead.

**How it showed.** In the coordinator's test, a machine fell silent in the last attempt, and the front exited with 75 after 21 s. The ranks of a frozen machine could wake and run until second 30.

**Cause.** Leases were waited out only before a restart. The sweeper's sign covered the rest, but only for the same program, and Slurm kills the sweeper when it requeues the job.

**Fix.** A front does not exit with 75 while a silent machine has a lease, unless the user or the time limit has asked for the end.

**Test.** `Coordinator.WaitsOutTheLeaseOfAMachineThatIsLostInTheLastAttempt` in `tests/unit/protocol/job/coordinator_test.cpp`.

**Cost.** That exit comes 15 s later. The job-fatal line does not. Under `--join` only [the sign](rerun-meets-ranks-that-nobody-tells-of.md) covers that time.
