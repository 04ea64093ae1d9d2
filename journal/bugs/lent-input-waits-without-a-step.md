# Where Slurm allows no further step, rank 0's input still waits for the reader of the output

**Found by.** The author of the fix of [lent-input-waits-for-the-reader](lent-input-waits-for-the-reader.md), from which it is left over. A tester showed it on the running system.

**How it showed.** With `MaxStepCount` at 1 or 2, a caller wrote all its input before it read any of 10 MB of output. Rank 0 still waited for the rest of its input after
50 s. Once the output was read, the job ended well, and no input was lost or doubled. Without that limit, rank 0 had all its input at once.

**Cause.** Only the step `sluice-input` gets the report on the first 4 KiB past unread output. Each job and its `sluice-wait` count against the allocation's limit, which is 40,000 by default.

**Fix.** If that step ends while a report is still awaited, srun's parent holds up to 256 MiB of each stream in its memory, and not 1 MiB, until it has the report (`launch/allocation/backlog.h`).

**Still open** if more output than that is ahead of the report. To give up the loan would swallow a loop's input without a word. Nor can we hold all the output: behind a slow reader, a rank 0 that never reads its input
looks just the same, and its job could use up the host's memory or disk.

**Test.** `test_and_if_slurm_allows_no_further_step` in `tests/launch/under_slurm/test_slurm_input.py`.
Expected to fail, in `tests/launch/under_slurm/test_slurm_open_bugs.py`:
`test_a_caller_may_write_all_the_input_before_it_reads_300_mb_of_output`.

**Cost.** Without further steps, a job with a slow reader and unread input can take 512 MiB on the host of `sluice run`.

**Review.** The test passes, under ASan and TSan too, and the one after it fails as expected. With no further step, a job wrote 450 MB to a reader that was 20 s late, and left its input
unread. Every line arrived, the input was left whole, and `sluice run` took 272 MB.

**Since `bd9037a`.** [The front](../launcher-one-front.md) makes no further steps, so that fix and its cost are gone. A caller that writes all its input first still waits for ever if rank 0 prints
300 MB before it reads. It would on a plain pipe too. No fix is possible in bounded memory: whatever Sluice holds, a rank 0 that prints more before it reads must wait, as the manual says of a slow reader.
