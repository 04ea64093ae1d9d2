# A rebooted host waited for its own old pulse, while its job gave it up

**Found by.** An independent tester of [the pulse under `--join --restarts`](../written-term.md), which caused it.

**How it showed.** Each machine ran in a folder on its own disk. One came back 8 s before the join timeout, waited 35 s, and the job exited with 75.

**Cause.** Only another machine's growing file ended that wait, and there was none on that disk.

**Fix.** A machine does not wait for the file with its own number.

**Test.** `test_a_rebooted_machine_does_not_wait_for_the_file_on_its_own_disk` in `tests/launch/restarts/test_long_terms.py`.
