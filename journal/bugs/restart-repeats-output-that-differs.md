# After a restart, results on the standard output can come twice, with exit code 0

**Found by.** The author of [the fix for exact repeats](restart-repeats-a-filters-output.md), from which it is left over.

**How it showed.** A filter that stamps each result with its process id printed two results for one record. So it is if any other line of the job does not come again, if rank 0 reads no standard input, or if a spare of a `--join` takes over and the machines'
outputs are put together. Lines that are all alike, or come in another order, [now fail the job](restart-drops-a-resumed-result.md).

**Cause.** Only an exact repeat can be told from the log of a program that has resumed.

**Still open.** Making no restart after input and output closed it for filters, and was undone since it refuses every job with a deck and a log. The
two print the same bytes, so no rule serves both: "71 a" and then "72 a" are one record with two process ids, or steps 71 and 72 of a program that resumed.

One case had been lost when repeats ceased to be dropped, and its test with it: 9 million lines that came twice gave exit code 0 if a single later line differed. Bringing the test back showed that.
Now the same first 64 MiB from a rank, or with a front from a machine, count as a repeat whatever follows.

**Test.** `test_a_repeat_of_more_than_64_mib_is_told_from_a_program_that_resumes` passes. `test_the_results_of_a_filter_that_stamps_them_come_once` in `tests/launch/restarts/test_repeated_input.py` is expected to fail.
