# A rank that crashed inside `malloc` never died, and the job hung

**Found by.** An independent tester of crashes and diagnosis.

**How it showed.** A program with code from a just-in-time compiler freed a block twice. Its watchdog went on answering, so nobody had an error.

**Cause.** The handler that prints the stack calls libgcc's unwinder, which calls `malloc` for registered frames while `free` holds its lock. It also takes the loader's lock, and one of its lines could wait for a full pipe.

**Fix.** The handler first has the kernel send the signal again in 3 s, and explains nothing if it cannot have that timer. A second entry, from the timer or from a fault of the unwinder, dies of the first signal. A forked child explains nothing.

**Test.** `test_a_handler_that_cannot_go_on_does_not_keep_the_rank_alive` in `tests/status/test_stacks.py`.
