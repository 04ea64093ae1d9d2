# An input that is edited on one of the job's machines before its first commit passes for its output

**Found by.** The author of [the comparison](../checkpoint-inputs.md), while writing it.

**How it shows.** A named job reads `params`. On the same host the user edits that file and ends the job, which writes its first commit. The rerun resumes it,
with a line that names `params` as not compared. So it does after a later edit, if the job had not been seen to read the file by its first commit.

**Cause.** Arguments name outputs as well as inputs, and Linux does not tell an ordinary user which process has written a file.

**What was tried.** Events from inotify tell an edit on another host, and an edit after the first commit of a file that was read. Both are refused now. What is left looks
exactly like a program that reads a file and then rewrites it, which must resume. [The journal](../checkpoint-inputs.md#which-files-are-outputs) has the other means that we weighed.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `an_input_that_is_edited_on_the_jobs_host_before_its_first_commit_is_no_output`, which is expected to fail.
