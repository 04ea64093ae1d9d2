# In a Slurm allocation, the report and the output could be wrong at the end

**Found by.** A tester who tried to break the fix of [report-says-0-after-late-signal](report-says-0-after-late-signal.md).

**How it showed.** When another machine than 0 had to kill a filter, `sluice run` exited with 1 and the report said 0. With
Slurm's `WaitTime` set, srun killed machines that were still waiting for filters. And `--report log > log` lost all output,
with exit code 0.

**Cause.** srun's parent corrected the report only for trouble that it had seen itself. srun was left to its default wait.
Machine 0 cannot tell that the report's file is the parent's output, and replaced it.

**Fix.** The parent corrects the report after any exit code but 0, and gives srun `--wait=0`. It refuses a report that names
the file of its own output.

**Test.** The two tests whose names begin with `test_the_report` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** None. A report on a stream was [mended later](allocation-stream-report-says-0.md).

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. The change was read,
and no variant was tried.
