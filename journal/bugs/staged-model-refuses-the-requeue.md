# A model of over 64 MiB that was copied to each host refused every requeue

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its first version.

**How it showed.** No byte differed, but each copy had its own date. The release was right.

**Cause.** A file of that size was known by its date.

**Fix.** The ranks read up to 16 GiB between them, in parts. Only what is beyond that is known by its date.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `a_large_file_is_read_whole_by_the_ranks_together`.
