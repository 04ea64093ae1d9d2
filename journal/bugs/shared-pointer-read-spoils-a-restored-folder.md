# A file that a reader left in a restored folder made the checkpoint count as damaged

**Found by.** An independent tester of the checkpoints.

**How it showed.** MPI-IO put a hidden file beside a restored one. After the loss of one host, the restore failed.

**Cause.** A piece's folder had to list exactly what its manifest did.

**Fix.** A piece is whole if it has all that the manifest lists, with the right checksum. A restore removes the rest.

**Test.** `test_what_a_reader_has_left_among_the_files_is_no_damage` in `tests/launch/checkpoints/test_commits.py`.
