# With `--local-nodes`, a SIGTERM after the ranks' end did not always end the wait for a stalled reader

**Found by.** A tester who tried to break the fix of [sigterm-during-the-report-drops-output](sigterm-during-the-report-drops-output.md).

**How it showed.** The ranks had succeeded, and an agent was still writing the report or waiting for a filter. After one SIGTERM, `sluice run` waited for a stalled reader beyond the grace. Nothing was lost, and a second signal ended it.
If the job had failed, the reader had one second instead of the grace, and no line told of the loss.

**Cause.** While it had agents, the launcher took a SIGTERM for one during the job. If the ranks then succeed, the grace is no limit on the reader.

**Fix.** Each agent tells the launcher whether the signal came before its ranks' end. If it did for none, the launcher makes it pending again, and the wait for the reader answers it with the grace, as it does without `--local-nodes`.

**Test.** `test_a_late_sigterm_ends_the_wait_of_local_nodes_for_a_stalled_reader` in `tests/launch/output/test_filters.py`, and the test after it.

**Cost.** After a failed job with a stalled reader, such a run ends up to `--grace` later.

**What failed on the way.** Nothing.

**Review.** The reproduction passes. SIGTERM came during a job that saves on it, when one of two ranks had ended, after a success, after a failure and during the wait for a filter. It went to the launcher, to its group, and twice, and the reader came within the
grace or after it. Two local nodes lost output only where one machine does, and then never with exit code 0. A job that saved within the grace waited for its reader beyond it. No fault was found.
