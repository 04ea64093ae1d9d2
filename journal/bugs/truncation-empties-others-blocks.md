# One rank's truncation emptied the others' blocks

**How it showed.** In an `MPI_Alltoallv` of 34 ranks or more, one rank had too little room. Others returned success with
its block missing.

**Cause.** A rank passes on a mismatch by sending empty messages, and a receive that may be short took those for data.
Intercommunicators and neighbourhood collectives had the same fault.

**Fix.** Blocks that go straight from the program's buffer to their receiver are always sent, by `Transfers::send_own`,
since no mismatch can have spoilt them. Nothing else goes to a receive that may be short.

**Test.** `TruncatedBlock.*` in the unit tests, for all three.

**Cost.** None.

**Review.** The reproduction passes. An empty message could still pass for data [where an empty one was
expected](stamp-missed-other-lengths.md).
