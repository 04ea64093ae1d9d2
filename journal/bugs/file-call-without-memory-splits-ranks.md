# A rank without memory left a collective file call, and the others were not told

**Found by.** A tester who tried to break the fix of [fortran-refusal-bypasses-file-agreement](fortran-refusal-bypasses-file-agreement.md).

**How it showed.** One rank's `MPI_File_iwrite_all` or `MPI_File_write_all` returned `MPI_ERR_NO_MEM`. The others took its next collective call
for that one, so their write succeeded without that rank's data, or failed with `MPI_ERR_TRUNCATE`. Then the job hung.

**Cause.** Making the request, the rounds of a two-phase call and the choice of aggregators all took memory outside
`CollectiveFileCall::attempt`. And `attempt` itself needed memory to note that there was none.

**Fix.** The request is made inside `attempt`, whose error for this case is made beforehand. A rank that cannot queue its work, or the news of its
failure, does that in the call. In a round or the choice of aggregators, the rank cannot reach the next agreement, so the job fails.

**Test.** `mpi.CollectivesWithoutMemory` fails each allocation of a collective write in turn, alone and with all that follow.

**Cost.** A rank can no longer repeat such a call alone, since it has failed on all. Without memory, a nonblocking call may wait for the other ranks.

**Review.** The reproduction passes. On 3 ranks, each allocation was failed in turn, alone and with all that follow, in collective reads (blocking,
nonblocking and split, and on the file's thread), ordered reads and writes, and in the calls that open, sync, resize or close a file or set its view, hints
or atomic mode. No read or write gave wrong data, or split the ranks when one alone was short. [Other calls did](open-without-memory-leaves-ranks-waiting.md). On two
nodes a rank could also [crash in OpenSSL](openssl-crashes-without-memory.md).
