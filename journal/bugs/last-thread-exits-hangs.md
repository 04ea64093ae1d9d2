# A rank whose last thread had exited hung the job

**How it showed.** A rank called `pthread_exit` in its only thread. The others waited for it for ever, and `--on-deadlock abort`
said nothing.

**Cause.** POSIX ends a process with its last thread, but the library's threads kept this one alive and beating.

**Fix.** Every 2 s the watchdog looks whether only the library's threads are left (`rank/own_threads.h`). If so the rank does
what POSIX asks, and calls `exit(0)` on a new thread. Streams are flushed, and an exit handler may still call `MPI_Finalize`.
Otherwise the job fails with "exited with code 0 before MPI_Finalize". This needs `/proc`, and takes a thread that a libfabric
provider has started for the program's. The deadlock notice no longer waits for a first thread that has exited.

**Test.** `LastThread` in `tests/launch/failures/test_stages.py`. It also has a second thread carry on after the first has gone.

**Cost.** One system call in each rank every 2 s.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A program whose first thread exits
before another calls `MPI_Init` runs too, except that other launchers' ranks [took it for ended](live-task-counted-as-ended.md).
