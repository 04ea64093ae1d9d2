# A thread that a signal handler held stalled the rank's other waiting threads

**Found by.** An independent tester of [the one poller](../one-poller.md), which had brought it in. No release had it.

**How it showed.** While a handler held one thread in `MPI_Recv`, ten round trips of two others took 8.6 s in place of 2 ms. After a rank's death, the last of 159 other threads had its error only after 38 s.

**Cause.** A poller that left woke no successor while some woken thread had yet to come. A held one never came, so only the watchdog handed the role on.

**Fix.** A poller that leaves always wakes a thread itself, and after a failure it wakes all. A held thread can thus cost one delay of up to 2 s, and no more.

**Test.** `WaitingThreads.OneThatWasWokenAndHasNotComeIsNoSuccessor` and `AFailureWakesAllAtOnce`.
