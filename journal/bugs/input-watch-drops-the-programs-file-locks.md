# Reading a named file dropped the program's locks on it

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its second version.

**How it showed.** Two ranks added to one file under `lockf`. The sum came out too low, with exit code 0. The release was right.

**Cause.** Closing any descriptor of a file drops all of a process's POSIX locks on it, and the library opened and closed the file to take its digest.

**Fix.** Files are read on a thread with a table of descriptors of its own. Where the kernel refuses that, a file that is locked is left open, and
none is read while the program runs. That second way has not been run.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `reading_a_file_leaves_the_programs_lock_on_it`.
