# After a loss within an ordered write, survivors cannot save through the shared pointer

**Found by.** An independent tester of the library, who tried [the fix for the `_shared` calls](shared-pointer-calls-fail-after-a-failure.md).

**How it showed.** Four ranks looped on `MPI_File_write_ordered`, and one was killed. In 8 of 40 jobs, every later `MPI_File_write_shared` of some survivor gave the job-fatal error.
With a loop of `MPI_File_write_shared`, that happened in none of 40. No confirmed record was lost. `MPI_File_seek_shared` and `MPI_File_set_view` had the same fault.

**Cause.** If the job failed in the last agreement of a collective move, a rank could not know whether others had made the move. It then refused the pointer for good, since saves could overlap.

**Fix.** A move takes two agreements, and the count's hidden file settles what the failure leaves open (`SharedPointer::make_move`). The first agreement tells every rank the destination, and nobody moves until the second has ended.
So a rank that is stopped in the first knows that nobody has moved, and proposes to stay. One that is stopped in the second knows the destination, and proposes to move. The first proposal that reaches the file, under its lock, holds for all.
If any rank has finished the move, every proposal is to move.

After an ordered call, that is settled when the pointer is next used. A seek or a change of view settles it before it returns, and succeeds exactly if the pointer has moved. So a survivor always knows where its save will go.
`MPI_File_set_view` used to change the view and then spread its hints, and so could fail with the new view in force. It now changes the view last.

**What we decided against.** More agreements alone only move the doubt to the last one. Always moving when in doubt would let a seek that failed on every rank rewind the pointer, and the saves would overwrite confirmed data.

**Test.** Those that begin with `files.survivors.all_save_after_a_loss_within`. In each, 24 threads move the pointers of as many files, so that one loss meets moves at many stages. Each survivor checks every file against the results of its own calls.
`test_a_survivor_saves_after_a_loss_within_an_ordered_write`, in `tests/launch/failures/test_saving_through_shared_pointer.py`, keeps the doomed rank out of one given agreement.

**Cost.** One more allreduce of 32 bytes in each ordered call and shared seek, and two in `MPI_File_set_view`. An interrupted seek or change of view uses the hidden file, even if the program never does, so its error can wait for the file system, or 5 s for a lock.
A rank that cannot use that file then is still refused the pointer.
