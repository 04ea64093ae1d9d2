# With thousands of files as arguments, every start and commit took seconds

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its first version.

**How it showed.** With 2,000 files on two ranks a commit took 1.5 s, and the start 8 s, on a crowded host. The release took 2 ms and 0.04 s.

**Cause.** Each rank started a thread for each file at each look.

**Fix.** One thread looks at the whole list, the ranks share a long one, and a restart reads at most 256 MiB of files that are not small. One run on
the same crowded host then gave 31 ms and 0.21 s.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `in_a_long_list_of_files_each_input_is_compared_and_the_output_is_not` shows that sharing the
list misses nothing. No test asserts the time.
