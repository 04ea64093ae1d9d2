# After `MPI_ERR_NO_MEM`, a repeated `MPI_File_set_atomicity` leaves the ranks out of step

**Found by.** An independent tester of the core, who filled a rank's heap under `RLIMIT_DATA`.

**How it showed.** The call failed on both ranks, and both repeated it with success. Later `MPI_File_close` returned on one rank, and the other waited for ever.

**Cause.** Removing the hidden file after the failure needs memory too. A rank that found none kept its notes, and so skipped two agreements of the second attempt. The test failed only one allocation at a time.

**Fix.** The rank gives up its notes even then. At worst an empty hidden folder stays.

**Test.** `atomic_mode_leaves_the_ranks_in_step_if_the_heap_stays_full`, in `mpi.CollectivesWithoutMemory`.

**Cost.** None.
