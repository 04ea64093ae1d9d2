# A suspended job ended, because another job with the same command had run from its folder

**Found by.** An independent tester of [the fix that caused it](woken-job-restarts-beside-its-rerun.md). `960cbcf4` restarted such a job.

**How it showed.** A `--join` with restarts was suspended for 40 s. Meanwhile another shot, which differed only in `--env` and `--job-name`, ran from the same folder. The first woke, did not restart, and exited with 1.

**Cause.** A pulse names its task by the first program's words and the array index. So the other shot outwaited and removed it, which the first took for a rerun.

**Fix.** A job that differs in both its name and its `--env` still waits, but renames the pulse where it removed it. The woken job finds that note, and restarts. A true rerun removes the note.
A rerun may well have another name, as a new Slurm job does, or one more variable. So a job that differs in only one of them still takes the other's place: two runs that write at once are worse.

**Test.** `another_shot_does_not_take_a_frozen_jobs_place` in `tests/launch/restarts/test_long_terms.py`.
