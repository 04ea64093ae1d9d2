# A test that sends 9.4 MiB to a busy rank fails with small rings

**Found by.** A run of 240 tests with rings forced to 256 KiB, as on [a very wide machine](../wide-machines.md). This one failed.

**Why it is no bug.** The manual promises that 8 MiB can be sent to a rank that makes no call. The test counted on the inbox for the rest.
Beyond that bound a send waits for its receiver, as MPI allows.

**Test.** None of its own, since nothing was changed.

**Review.** Agreed, by an independent tester. [The manual](../../docs/protocol.md#how-much-credit) says that a rank must wait once it has sent more than about 8 MiB to busy ranks, and 9.4 MiB is beyond that.
The record names neither the test nor how it failed, so the review could not repeat it, and takes that amount from the record.
