# Under another launcher, ranks left `MPI_Finalize` before the report was written

**How it showed.** With a slow disk, the ranks of every machine but the first returned while there was no report yet.

**Cause.** Machine 0 began the report after the job's last stage, and that stage is what lets the other machines' ranks go.

**Fix.** Machine 0 writes it when only that stage is left, and passes the stage afterwards. A report that cannot be written now fails
every rank's `MPI_Finalize`.

**Test.** `test_no_rank_leaves_finalize_before_the_report_is_written` and `test_a_report_that_cannot_be_written_fails_the_job` in
`tests/launch/hosted.py`.

**Cost.** All ranks wait for the disk, as the documents had said.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A report into a FIFO that nobody
opened for 25 s was only delay, for wrapped ranks under all four launchers.
