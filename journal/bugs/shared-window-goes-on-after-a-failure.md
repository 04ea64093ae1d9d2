# Loads and stores in a shared window go on during a recovery and after a failure

**Found by.** The developers, who had written it down as a limit.

**How it showed.** Plain loads and stores in a shared window are not stopped by a recovery or by the job's failure.

**Why it is no bug.** They are the program's own instructions and no MPI calls, so they have no error to return. They put nothing on the network or in
a pool, which are what a recovery drains. Every call that synchronizes such a window checks for the job's failure, so the program gets its error at
the next one, as does a rank that computes.

**Test.** None of its own, since nothing was changed.

**Review.** An independent tester agrees. The promise is that pending calls fail, and a load or a store is no call. In the code, puts, gets, locks,
flushes, fences and `MPI_Win_sync` check for the job's failure even where they need no message. That was read, and not run.
