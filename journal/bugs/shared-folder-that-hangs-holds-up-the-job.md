# A shared folder that hung held up a restore and commits without end

**Found by.** A review of the checkpoints' design.

**How it showed.** With a dead file server, the first commit, a last one, `MPI_Finalize` and a restore never returned.

**Cause.** They reached the folder on the program's thread, or joined a thread that did.

**Fix.** Only a `Chore` touches the folder, and its caller gives up once it has stood still for 15 s and 50 ms for each rank. Until that call returns, later ones fail at once. See [what a commit promises](../what-a-commit-promises.md).

**Test.** The four tests `test_one_that_hangs_...` in `tests/launch/checkpoints/test_commits.py`.
