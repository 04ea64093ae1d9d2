# A mismatched collective returns success, and only `MPI_Finalize` fails

**Found by.** An independent tester of the library, who reviewed the tests of the fixes for [two roots](broadcast-from-two-roots-succeeds.md) and [equal stamps](equal-stamps-hide-a-mismatch.md).

**How it showed.** Those tests had asked for an error from the call, and now accepted one from `MPI_Finalize`. A broadcast or scatter from two roots, or a call whose different lengths have the same stamp,
still returns `MPI_SUCCESS`. The job computes with wrong data, and may save it, until its end. Such a program breaks MPI's rules.

**Cause.** No message of the call shows the mistake, and the ledger of collectives is added up only in `MPI_Finalize`.

**Still open.** The two entries above describe the attempts:

- A root that waits to hear of other roots hung a program that `bed7af62` runs rightly, so we undid that. Without waiting, its followers cannot tell another root's followers from slow ranks.
- A stamp of 30 bits did not compile with GCC 12, and no fixed size rules out equal ones.

Sending the lengths themselves ahead of the data has not been tried. It would cure equal stamps, but not two roots.

**Test.** Expected to fail: the four whose names end in `return_success`, in `tests/mpi/test_mistaken_calls.py`, and
`mpi.hard_cases.OutOfStep.blocks_of_other_lengths_with_the_same_stamp_fail_the_call_itself`.
