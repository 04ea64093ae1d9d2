# A shared pointer whose label is refused after the open

**Found by.** A tester who tried to break the fix of [removed-count-overwrites-records](removed-count-overwrites-records.md).

**How it showed.** A job had one input open 150 times on ext4, and 77 of its `MPI_File_read_shared` calls failed with `MPI_ERR_NO_SPACE`. After a `chmod 444` of a file that was
open for writing, every `MPI_File_write_shared` failed with `MPI_ERR_ACCESS`. Both programs work at `1c29f27`.

**Cause.** The open finds that the file can bear an extended attribute, but only the first `_shared` call adds it, and failed if it could not. ext4 has room for about 70.

**Fix.** That call now starts the count without the attribute, unless the attribute is there.

**Still open.** If the hidden file of such an opening is also removed, a rank that comes late starts a second count, and two accesses get one place. The close then fails.
Making the hidden file in every open would close this, but every killed job would leave one beside each of its files.

**Test.** `many_openings_of_one_file_each_have_a_pointer` and `a_label_that_is_refused_after_the_open_fails_no_call` in `files.pointers`.
`Files.test_a_removed_count_costs_no_record_if_its_label_was_refused` in `tests/mpi/test_library.py` is expected to fail.

**Cost.** The case that is still open was an error before this fix, as was every other use of such a pointer.

**Review.** The reproduction passes, and so do the two tests under TSan. The test of the open case fails at its last check, for the overwritten record. Four ranks on two nodes raced to append
in each of 150 openings on ext4: no record was lost and no label was left. With the hidden files removed halfway, every opening that lacked a record gave an error, 77 of them in the close.
