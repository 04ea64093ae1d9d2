# A byte that is not UTF-8 in `sluice drain` killed a machine of a `--join`

**Found by.** An independent tester of the operator's tools.

**How it showed.** The command that was asked died of an exception, which cost a spare and a restart.

**Cause.** It wrote its account as JSON text, only to see whether that had changed.

**Fix.** It compares the values.

**Test.** `tests/launch/restarts/test_refused_drains.py`.
