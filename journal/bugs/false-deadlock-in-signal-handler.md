# A thread in a signal handler was taken for deadlocked

**How it showed.** Two threads of a rank waited for messages. A signal handler kept one of them for 10 s, and the other took in
its message meanwhile. `--on-deadlock abort` ended the healthy job.

**Cause.** Every thread inside a wait counted as waiting, even one that had been woken and had not looked at its request since.

**Fix.** The engine counts the waiting threads that it has not woken. A rank is blocked only if that is all of them.

**Test.** `test_a_thread_whose_message_has_come_is_in_a_signal_handler` in `tests/status/test_deadlock.py`.

**Cost.** One counter, under a mutex that is held anyway.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. The other tests of deadlocks pass.
The counter was read for a path on which it drifts, and none was found.
