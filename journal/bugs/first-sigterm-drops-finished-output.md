# A first SIGTERM just after the job dropped its unread output

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** The reader was a second late, and SIGTERM came after the ranks had exited. Half of the lines were lost, and the run exited with 1 without a word.

**Cause.** The last wait for the reader ended at any interrupt.

**Fix.** A first SIGTERM leaves the reader the grace. If that runs out, the loss is told, unless the line would have to wait for the same reader.

**Test.** `test_a_first_sigterm_after_the_job_leaves_a_slow_reader_the_grace`, in `tests/launch/output/test_output.py` and in `test_slurm_allocation.py`.

**Cost.** With a stalled reader, such a run ends up to `--grace` later.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. The reviewer tried readers that came before and after the grace's end, with and without Slurm. Output was still dropped in
silence [after an exit code other than 0](sigterm-drops-output-of-a-nonzero-exit.md), and in an allocation when the grace ran out.
