# An input that was touched or written again before the restore had every rerun refused

**Found by.** An independent tester of [the fix that caused it](input-edited-before-the-first-commit.md).

**How it showed.** Between the job's reading and its restore, a script touched the input or wrote the same bytes. Every rerun needed `SLUICE_CHECKPOINT_RESUME`.

**Cause.** The digests are taken in the restore, so nobody knew which bytes the program had read.

**Fix.** A thread takes the digest of a file of up to 1 MiB as the program first reads it. A digest at the loading would be simpler. But that reading sets the time of access, so other hosts would take an old output for what a wrapper has read.
A touch on the job's own hosts is harmless for any size, since inotify tells it from a write. After any other change to a larger file the rerun needs the override, and the first run says so.

**Test.** `but_a_job_resumes_after_a_touch_or_its_own_writes_in_place` in `tests/launch/checkpoints/test_inputs.py`.
