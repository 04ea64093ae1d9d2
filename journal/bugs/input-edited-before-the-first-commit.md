# An input that was edited on one of the job's machines before its first commit passed for its output

**Found by.** The author of [the comparison](../checkpoint-inputs.md), while writing it.

**How it showed.** A named job read `params`. On the same host the user edited that file and ended the job, which wrote its first commit. The rerun resumed it. So it did after a later edit, if the job had first read the file after its first commit.

**Cause.** Arguments name outputs as well as inputs, and inotify does not say who has written a file. Any write on the job's hosts counted as the job's.

**Fix.** A file that was read before its first write stays an input, unless a rank [is known to have changed it](../checkpoint-inputs.md#who-has-written). After an edit between the reading and the restore, nobody knows what the program has read, so every rerun is refused.

**What is left.** An edit still passes if the job's processes on that host have not read the file by then, or have only mapped it. Nothing then tells it from an output, which must resume.

**Test.** In `tests/launch/checkpoints/test_inputs.py`: `an_input_that_is_edited_on_the_jobs_host_before_its_first_commit_is_no_output`, and those after it. Expected to fail: `nor_is_one_that_is_edited_before_it_is_read`.
