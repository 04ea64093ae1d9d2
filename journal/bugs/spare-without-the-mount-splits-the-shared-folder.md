# A spare without the mount split the shared folder in two, and every commit succeeded

**Found by.** An independent tester of the checkpoints.

**How it showed.** The spare took rank 0, and made the folder on its own disk. A requeued job went back from step 700 to 20.

**Cause.** A restart made the folder if it was missing, and the other machines only checked that they saw a folder of that name.

**Fix.** Only a new run makes the folder. Before each copy, every rank looks there for the ledger of this epoch, which rank 0 has written. Local commits go on; the sharing and a last commit fail, and ask whether the folder is mounted.

**Test.** `test_a_spare_that_sees_another_folder_fails_only_the_last_commit` in `tests/launch/checkpoints/test_commits.py`.
