# A host's shutdown was reported as a signal to `sluice run`

**Found by.** A review of restarts.

**How it showed.** One host shut down, and the fatal line said that `sluice run` was interrupted by SIGTERM.

**Cause.** An agent cannot tell whether its SIGTERM has come from the front.

**Fix.** A front that has had no signal names the machine.

**Test.** `test_a_hosts_sigterm_is_not_laid_to_sluice_run` in `tests/launch/restarts/test_evidence.py`.
