# A rank that leaves out a refused collective gets its data in the next call

**How it showed.** One rank's `MPI_Bcast` was refused for a negative count, under `MPI_ERRORS_RETURN`. It went on to its
next `MPI_Bcast`, which returned success with the data of the first. MPICH does the same. Two constructors of
communicators were paired wrongly in the same way. So were calls after `MPI_ERR_NO_MEM`.

**Cause.** The rank cannot know whether its second call is another attempt at the first. A program that corrects its
count and calls again has made exactly the same calls up to that point, on every rank. No rule gives both programs the right data.

**Fix.** Both now get an error. `CallHistory` sums up a rank's calls on a communicator, each with the number of refusals just before it, in the
stamp that its messages bear. Empty messages and the votes of constructors bear it too. Ranks that were all refused equally often have the same
stamps and go on. Otherwise the first message between two ranks shows the difference. The cause of a refusal plays no part.

**Test.** `mpi.CollectiveLeftovers`, and the cases `skipped` and `skipped-constructor` of `mpi.CollectivesWithoutMemory`. In a random test that
refused calls on some ranks, which then repeated or skipped them, 4,156 results were wrong before the first form of the fix and none after it.

**Cost.** A rank that alone was refused can no longer correct its arguments, or free memory, and call again. That call and the communicator's later
collectives fail. A full heap is therefore [seldom a reason for a refusal](full-heap-ruins-a-communicator.md). So do those after ranks have called different functions, such as `MPI_Gather` and `MPI_Gatherv`, which the standard forbids.
Each call takes a hash of its function's name, about 10 ns on one rank. No message is added or longer.

**What failed on the way.** The first form had three gaps. It took the call after `MPI_ERR_NO_MEM` for a second attempt, so that a rank could
[repeat a collective](retried-collective-gets-next-data.md). It noted only whether a rank had been refused, so one that had left out two calls met
one that had left out one. And a second refused constructor made it forget the first. Comparing the arguments would not tell an attempt from a new call, since a loop repeats them.

**Review.** In the first form, the search was for false alarms, and found none. Random programs made about 45,000 legal steps on 1 to 70 ranks, with up to three threads, small
pools and libfabric. They mixed blocking, nonblocking and persistent calls, the `_c` forms, datatypes, intercommunicators, neighbourhoods, constructors and
files with refusals that all ranks make alike. A job of one C and three Fortran programs passes, as do the tests of ScaLAPACK, BLACS and HDF5. MPICH's tests of
collectives, communicators, topologies and files give the same results as before. No test had ranks call different forms of one function, so one was added.

Another reviewer gave one rank of three a really full heap, in nine functions, and had it call again. No data was wrong, and the earlier reproductions pass, since they accept an error.
No document at `1c29f27` promises a second attempt. But 11 cases that had worked there [now failed](full-heap-ruins-a-communicator.md). The counting of refusals was only read.
