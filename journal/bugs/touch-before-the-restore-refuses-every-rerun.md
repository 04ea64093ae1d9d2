# An input that is written again with the same bytes before the restore has every rerun refused

**Found by.** An independent tester of [the fix for edited inputs](input-edited-before-the-first-commit.md).

**How it shows.** Between the job's reading and its restore, a script touches the input or writes the same bytes. A rerun is refused, and needs `SLUICE_CHECKPOINT_RESUME`.

**Cause.** That fix. The digests are taken in the restore, so nobody knows which bytes the program has read.

**Fixed** for a touch on the job's own hosts, which inotify tells from a write. In the other cases the first run now says that a rerun will need the override.

**Still open** for those. A digest at the loading would settle small files. But that reading sets the time of access, by which other hosts learn what a wrapper has read. They would take an old output for an input, and refuse far more jobs. The fix stays, since the old bug gave a wrong result.

**Test.** `but_a_job_resumes_after_a_touch_or_its_own_writes_in_place` in `tests/launch/checkpoints/test_inputs.py`. Expected to fail: `and_after_the_same_bytes_are_written_again`.
