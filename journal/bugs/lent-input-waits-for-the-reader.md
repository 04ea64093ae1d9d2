# In an allocation, rank 0's input could wait for the reader of the output

**Found by.** A tester who tried to break the fix of [allocation-swallows-input](allocation-swallows-input.md), which brought it.

**How it showed.** A program wrote 1 MB to `sluice run` before it read any output, while rank 1 printed 170 kB to standard error. Both waited for
ever. On one machine, and at `1c29f27`, the job ran.

**Cause.** The input flows only when machine 0 has reported the loan as read, and that report queues behind the ranks' output.

**Fix.** srun's parent takes the machines' news as it arrives from srun, and not when its own reader has got that far. That covers 1 MiB of unread
output. Beyond that the report is stuck inside Slurm. So machine 0 also puts each report in a pipe, the tally, and no longer waits until it has sent one.
When the reader has held srun up for 5 s while a loan is out, srun's parent starts a step, `sluice-input`, that reads the tally.

**Test.** `test_a_caller_may_write_all_the_input_before_it_reads_any_output` and the two after it, in `tests/launch/under_slurm/test_slurm_input.py`.

**Cost.** Standard error is parsed twice. Machine 0 has one more pipe and thread. Behind a slow reader, the input may wait 5 s, and the job may have one more step.
Where Slurm allows no further step, or that step cannot see machine 0 in `/proc`, the input [still waits for the reader](lent-input-waits-without-a-step.md).

**What failed on the way.** The first half of the fix left the hang for larger outputs. Holding any amount of output would let a slow reader use up the host's
memory, and giving up the loan would swallow a loop's input without a word.

**Review.** The reproduction passes. Under a real Slurm, with 10 MB of output unread, rank 0 got 1.3 MB of input exactly: on one node and on two, as a user other than root,
with the first 4,500 bytes sent one at a time, after `sluice-input` was cancelled, and after SIGUSR1. When it read nothing, five lines or 4,095 bytes, the script got exactly the rest.
SIGTERM and SIGINT ended such a job with their usual codes. [The wait without a further step](lent-input-waits-without-a-step.md) is real, and a step's srun
[could be left behind](further-steps-outlive-sluice-run.md) for a moment. The Slurm tests do not run under a sanitizer.
