# A mismatched collective returns success, and only `MPI_Finalize` fails

**Found by.** An independent tester of the library, who reviewed the tests of the fixes for [two roots](broadcast-from-two-roots-succeeds.md) and [equal stamps](equal-stamps-hide-a-mismatch.md).

**How it showed.** Those tests had asked for an error from the call, and now accepted one from `MPI_Finalize`. A broadcast or scatter from two roots, or a call whose different lengths have the same stamp,
still returns `MPI_SUCCESS`. The job computes with wrong data, and may save it, until its end. Such a program breaks MPI's rules.

**Cause.** No message of the call shows the mistake, and the ledger of collectives is added up only in `MPI_Finalize`.

**Fixed in part.** After a broadcast or scatter, the next `MPI_Barrier` on that intracommunicator is an allreduce of the communicator's own ledger, and fails on all ranks if that shows a disagreement.
So a program that passes such a barrier before it renames a checkpoint usually learns of it then, and not at its end. Whether a barrier does this follows from the calls alone, so all ranks agree on it.
The sums and the rule are those of `MPI_Finalize`. While a nonblocking collective is unfinished, the next barrier checks again.

**Still open.** The call itself succeeds, and so does a save before any such barrier. An independent tester showed that `MPI_Ibarrier` and a barrier on another communicator pass too.
So do equal stamps, at a barrier across which a nonblocking collective has finished on only some ranks. The two entries above describe the attempts:

- A root that waits to hear of other roots hung a program that `bed7af62` runs rightly, so we undid that. Without waiting, its followers cannot tell another root's followers from slow ranks.
- A stamp of 30 bits did not compile with GCC 12, and no fixed size rules out equal ones.

Sending the lengths themselves ahead of the data would cure equal stamps, but not two roots, and was not built. For two roots, a root could ask rank 0's library, and not its program, for the sole right to a call's number.
That would hang no program. But it needs a new service in the protocol, with bounded state for calls and communicators that rank 0 has not yet reached, and every other root would wait for a round trip, or for as long as rank 0 is paused.

**An attempt at that, which is not in the product** (23187593). A root sent a claim of its call's context, tag and number, and its algorithm waited for the answer. Rank 0's endpoint kept the first claimant in a table of 4,096 entries.
A refused root started with a mismatch, which it passed on to its followers. That took about 150 lines.

- The four tests of two roots then passed, for blocking, nonblocking and persistent calls and on intercommunicators. The first root and its followers still succeed.
- **It hung legal programs:** `mpi.collective_forms` in all eight placements, and a loop of broadcasts on four machines. By reading, one cause is that a claim makes the operation count as begun,
  so the root takes the tree in the barrier of every 128th call, where the others take carriers. That does not explain the hang on one machine, whose cause we did not find.
- We ran out of time, so this does not show that the idea fails. Its cost was not measured on an idle host. A table that forgets would also leave some pairs of roots to the ledger.

**Cost.** Such a barrier carries 48 bytes, as does every barrier of a communicator that has had a persistent broadcast or scatter.

**Test.** `test_the_barrier_after_two_roots_fails_on_all_ranks`. Expected to fail: the four whose names end in `return_success`, in `tests/mpi/test_mistaken_calls.py`, and
`mpi.hard_cases.OutOfStep.blocks_of_other_lengths_with_the_same_stamp_fail_the_call_itself`.
