# In an allocation, a `while read` loop ran only its first job

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** `while read shot; do sluice run ...; done < shots` ran one shot and exited with 0. On one machine it ran all.

**Cause.** srun reads all the input that it can get, whether or not rank 0 wants any.

**Fix.** srun gets a copy of the first 4 KiB, which stay in our input. Machine 0 gives them to rank 0 through a pipe, and reports how many
have been read. Only those are then taken. When all have been, the rest flows freely.

**Test.** `test_input_that_rank_0_has_not_read_is_left_for_the_script` and `test_input_from_a_file_arrives_whole_at_any_length` in
`tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** Input is copied twice more. If rank 0 reads the whole loan and then stops early, more input is used up than on one machine.

**What failed on the way.** Nothing.

**Review.** The tests pass. 20 MiB arrived unchanged from a file and from pipes. When rank 0 read 1 to 4,095 bytes, the script got exactly the rest,
also after a failed job. Closed and write-only input and files of `/proc` did no harm. But lines that reached a pipe late were [still
swallowed](allocation-swallows-late-input.md), and the fix [made the input wait for the output's reader](lent-input-waits-for-the-reader.md).
