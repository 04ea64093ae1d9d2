# A window's writer behind a long holder waits as long again for readers

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A writer that is first in a window's queue waits for hundreds of readers' epochs, where the manual promises about 18.

What a user does: one rank holds an exclusive lock for 5 s, and a second writer asks for it at once. Other ranks, which ask later, read
in epochs of MPI_Win_lock_all that last under 10 ms. No fault, default settings.
What happens: when the holder leaves, the readers go first, and keep the lock for up to as long again as the writer has already waited:
here 2 to 3.6 s and 200 to 600 epochs each, in most runs. After a hold of an hour it may be another hour. No data is wrong.

**Promise.** windows.md: "so it waits for at most about 18 of their epochs".

**Cause.** Server::jump_queue() in src/protocol/rank/onesided/server.cpp times the readers' pauses from Waiter::queued_at, which includes the
wait for an exclusive holder or for earlier writers. So the pauses are far apart before the first reader has even passed.

**A fix to try.** Time them from the moment at which a reader first holds the lock ahead of this writer.

**Test.** Expected to fail: `tests/reproductions/writer-behind-a-long-holder-waits-hundreds-of-epochs`, in `make test-open-bugs`.
