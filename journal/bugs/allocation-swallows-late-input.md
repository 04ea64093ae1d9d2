# In an allocation, a job swallowed lines that reached its pipe late

**Found by.** A tester who tried to break the fix of [allocation-swallows-input](allocation-swallows-input.md).

**How it showed.** A slow producer fed a `while read` loop, whose jobs each read one more line. Only the first job ran, and the script exited with 0.
On one machine all ran.

**Cause.** The loan was whatever the pipe held at first. Once rank 0 had read that, srun took everything.

**Fix.** The loan goes on, part by part, until rank 0 has read 4 KiB. Beyond that srun still takes the rest, as other launchers do from the first
byte. That is a documented limit and harms no job's own input. To lend all of it would cost a round trip through Slurm for each pipeful.

**Test.** `test_lines_that_come_after_rank_0_has_emptied_the_pipe_are_left_for_the_script` in `tests/launch/under_slurm/test_slurm_input.py`.

**Cost.** Each part of the first 4 KiB waits for the report on the part before.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. With the later fix of [lent-input-waits-for-the-reader](lent-input-waits-for-the-reader.md) and a stalled reader, six lines that came
2 s apart all arrived, and so did 5 MB from a pipe and from a file. When rank 0 read two lines of 20,000, or none, the script got exactly the rest.
