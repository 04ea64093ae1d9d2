# Ranks that do not make the same collective call wait for ever

**Found by.** The developers, who had written it down as a limit.

**How it showed.** Ranks wait for ever if they disagree about a collective's root, size, operation or `MPI_IN_PLACE`, if only some call `MPI_File_sync`,
or if the call is refused on only some.

**Why it is no bug.** MPI demands that all ranks make a collective call, with arguments that agree, and `MPI_File_sync` is one. For programs that do not,
[the manual](../../docs/collectives.md#when-ranks-disagree) promises an error or a wait, as it did at `bd9037a`. That a particular mistake ended otherwise then, or does on MPICH, was never promised.
The changelog names the two that used to finish. The sync already waited at `bd9037a`, [since it could otherwise confirm unsaved data](sync-confirms-unsaved-data.md).

A refused rank gets its error, which by default ends the job. If it asks for errors to be returned and goes on without the call, it is alive and has left a collective out, so P6 does not apply.

A mismatch that succeeds is another matter, and [has its own entry](broadcast-from-two-roots-succeeds.md).

**Test.** `mpi.UnequalLengths` has the cases that give errors. The waits have none.

**Review.** A second reader agrees with this argument, and ran nothing for it.
