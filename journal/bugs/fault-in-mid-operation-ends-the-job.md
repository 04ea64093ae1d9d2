# A lack of memory or a bad GPU buffer in the middle of an operation ends the job

**Found by.** The developers, who had written it down as a limit.

**How it showed.** If a rank finds no memory for something that is under way, or cannot copy a GPU buffer, the job ends and no error is returned for the call alone.

**Why it is no bug.** The manual promises a returned error for a call that has done nothing yet, and says in [mpi.md](../../docs/mpi.md#errors) and [gpu.md](../../docs/gpu.md) that these cases end the job.
Other ranks already count on the operation, so going on without it would lose a message or give a partial result. MPI promises no recovery after such an error.
The cause is named and the exit code is not 0.

**Test.** `mpi.CollectivesWithoutMemory` and `tests/gpu/test_gpu.py`.

**Review.** A second reader agrees with this argument, and ran nothing for it.
