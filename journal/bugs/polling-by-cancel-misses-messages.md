# A loop of MPI_Irecv, MPI_Cancel and MPI_Wait did not read the inbox

**How it showed.** A program that polled in this way got a message only when the watchdog had the inbox read, every 250
ms.

**Cause.** A call that does not wait leaves messages in the inbox, and the wait had nothing to wait for.

**Fix.** Cancelling a receive first reads the inbox and the shortcuts, until the receive is done.

**Test.** `e2e.requests.Requests.poll_by_cancelling`.

**Cost.** With shortcuts, one system call in each cancel of a receive.

**Review.** The test passes, and with a pool that has room such a loop got its message in one or two polls. Past a full
pool [it did not](polling-by-cancel-misses-held-message.md).
