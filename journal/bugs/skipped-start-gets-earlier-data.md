# After an error on one rank, a collective could still get an earlier call's data

**Found by.** A developer who looked for what [the stamp of a rank's calls](skipped-collective-taken-for-retry.md) leaves out, on the running system.

**How it showed.** In two ways. One rank's `MPI_Startall` failed at a buffered send, before it came to a persistent broadcast. The rank went on to its next
round, and each later run succeeded with the data of the run before. And in a loop with a new root in each round, one rank passed `MPI_COMM_NULL` once. In 7 of 16 such jobs
a broadcast or a reduction then succeeded with another round's data. With a negative count instead, none of 16 did.

**Cause.** The stamp of a persistent collective was fixed when it was made, and knew nothing of refused starts. And the root was no part of any stamp.

**Fix.** A refused start alters the stamp of each persistent collective that the call names and has not started. A collective's data bears its root.

**What no stamp can show.** A call with an invalid communicator or request belongs to no communicator. If the rank's next call has the same function, root and lengths, it gets the
data of the one that it missed. The library then sees the very calls of a correct program, plus one on an invalid handle. A program whose ranks outside a group
call a collective on their `MPI_COMM_NULL`, and ignore the error, makes the same calls, and is in step on every communicator.

**Test.** The cases `skipped-start`, `all-starts-refused` and `skipped-root` of `mpi.CollectiveLeftovers`.

**Cost.** A rank that alone was refused a start can no longer try again: that collective's later runs fail. No message is added or longer.
