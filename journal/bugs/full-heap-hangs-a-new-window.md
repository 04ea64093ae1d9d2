# A full heap on one rank hung `MPI_Win_create`, and aborted the first file call

**Found by.** An independent tester of the core, who filled one rank's heap under `RLIMIT_DATA`.

**How it showed.** Once the spare memory was used up, only that rank got `MPI_ERR_NO_MEM` from a new window, and the others waited for ever. A rank whose first file call met a full heap died of SIGABRT.

**Cause.** A window's communicator is made before its ranks can agree on an error. The default error handler of files, and the list of open files, were allocated at their first use, outside the `try` that reports errors.

**Fix.** A rank that finds no memory where it cannot tell the others fails the job, as it already did for files (`JointCall::run_or_fail_job`). `MPI_Init` makes the handler and the list.
An independent tester of this fix tried 27 other first calls on a full heap, and found [one more](full-heap-aborts-the-tool-interface.md).

**Test.** `a_new_window_leaves_no_rank_waiting`, which fails each allocation in turn, and `the_first_file_call_returns_an_error`, in `mpi.CollectivesWithoutMemory`.

**Cost.** Such a job ends, where a smaller window might have served.
