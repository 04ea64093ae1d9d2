# A crash still hung the job if the program's handler called ours, and parked a second entry

**Found by.** An independent tester of [the first fix](crash-in-malloc-hangs-the-job.md).

**How it showed.** Our handler deadlocked in `malloc`. The timer's signal went to the program's handler, which took it for another thread's crash.

**Cause.** The time limit counted on the signal's still being ours.

**Fix.** The handler first installs itself for that signal again.

**Test.** The scene `crash-in-malloc-reported` of `test_a_handler_that_cannot_go_on_does_not_keep_the_rank_alive`, in `tests/status/test_stacks.py`.
