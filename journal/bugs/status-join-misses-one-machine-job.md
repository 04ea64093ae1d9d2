# `sluice status --join` found no job that had one machine

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** A job with `--nodes 1 --join HOST:PORT` was running, and `sluice status` said that no job answered there.

**Cause.** With nobody to wait for, the join's port was never opened.

**Fix.** It is opened. If it cannot be, a line says so and the job runs all the same, as it used to.

**Test.** `test_join_finds_a_job_of_one_machine` in `tests/status/test_status.py`.

**Cost.** Such a job now holds the port.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. `--watch --join` followed such a job to its end. Three of them ran in turn on one port, and one ran
with a host name that does not resolve.
