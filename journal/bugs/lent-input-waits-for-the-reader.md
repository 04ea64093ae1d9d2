# In an allocation, rank 0's input can wait for the reader of the output

**Found by.** A tester who tried to break the fix of [allocation-swallows-input](allocation-swallows-input.md), which brought it.

**How it showed.** A program wrote 1 MB to `sluice run` before it read any output, while rank 1 printed 170 kB to standard error. Both waited for
ever. On one machine, and at `1c29f27`, the job ran.

**Cause.** The input flows only when machine 0 has reported the loan as read, and that report queues behind the ranks' output.

**Fix.** In part. srun's parent now takes the machines' news as it arrives from srun, and not when its own reader has got that far.

**Still open.** srun's parent holds 1 MiB of each stream. If more is unread before rank 0 has read its first 4 KiB, the report is stuck inside Slurm.
Holding any amount would let a slow reader use up the host's memory. Giving up the loan would swallow a loop's input without a word, which is worse
than a wait. A cure needs a way from machine 0 to srun's parent beside the output.

**Test.** `test_a_caller_may_write_all_the_input_before_it_reads_any_output` in `tests/launch/test_slurm_input.py`.
`test_it_may_also_if_there_is_much_output` is expected to fail.

**Cost.** Standard error is parsed twice.
