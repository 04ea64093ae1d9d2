# A long cut that heals is survived where it looks like short faults

**How it showed.** It came with the fixes of [short-faults-add-up](short-faults-add-up.md) and of [the cold start](../cold-start.md). A path is cut for 13 s while both of its machines pause for 6 s. Or it is cut for 15 s from
before the job's links are up. The job goes on, where P6 demands that it fail.

**Cause.** A machine leaves its own pauses and cuts out of a peer's silence, and allows for short cuts elsewhere and for queues. Before all links are up, a cut looks like a path that is slow to open.
[The limits](../../docs/limits.md#failure) list the cases.

**Still open.** Each case has a twin of short faults that must be survived. A job that outlives a long cut loses nothing, and a cut that lasts is still fatal, so the doubt goes to the job.

**Test.** `test_both_ends_pause_during_a_long_cut` and the one after it in `tests/fault/test_verdict.py`, which `make test-verdict` runs, are expected to fail.

**Ruling.** What is left of this is [a limit of the failure detector](../limits-of-the-verdict.md). The tests above that were expected to fail are gone; `bd9037a` has them.
