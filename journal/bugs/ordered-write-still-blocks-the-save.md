# After a loss within an ordered write, survivors cannot save through the shared pointer

**Found by.** An independent tester of the library, who tried [the fix for the `_shared` calls](shared-pointer-calls-fail-after-a-failure.md).

**How it showed.** Four ranks looped on `MPI_File_write_ordered`, and one was killed. In 8 of 40 jobs, every later `MPI_File_write_shared` of some survivor gave the job-fatal error.
With a loop of `MPI_File_write_shared`, that happened in none of 40. No confirmed record was lost.

**Cause.** If the job fails in the last agreement of a collective move, a rank cannot know whether others have made the move. `may_have_missed_a_move_` then refuses the pointer for good, since saves could overlap.

**Still open.** No fix has been tried. A rank in doubt knows the length of an ordered write, so it could settle the move in the count's file, under its lock. But ranks that have made the move
leave no trace there, and in a seek only the first rank knows the destination. A mistake would turn an honest error into overwritten data. `MPI_File_write_at` does not use the pointer.

**Test.** Expected to fail: `test_a_survivor_saves_after_a_loss_within_an_ordered_write`, in `tests/launch/failures/test_saving_through_shared_pointer.py`.
A second thread keeps the doomed rank out of the last agreement.
