# A restart ran in another job's folder

**Found by.** An independent tester of the operator's tools.

**How it showed.** The job's folder was renamed, or its link moved on. The next attempt read the other job's input, overwrote its result, and exited with 0.

**Cause.** Each attempt looked the folder up by name.

**Fix.** A keeper enters it once, as it takes the job. A later keeper gets the name that the front's own folder has by then. Absolute paths in the command are still looked up anew.

**Test.** `tests/launch/restarts/test_moved_folder.py`.
