# An `MPI_Scatterv` without data but with two roots fails the job in `MPI_Finalize`

**Found by.** An independent tester of the library, who tried [the ledger of collectives](broadcast-from-two-roots-succeeds.md).

**How it showed.** Two of four ranks named root 0 and the others root 2, with all counts 0. The job now fails with "the ranks disagreed about the root". With `bed7af62` it exits with 0, as the same `MPI_Scatter` still does.

**Cause.** Only the root has all the counts. A rank whose own is 0 cannot know that the call is empty, so it books the root that it named.

**No bug.** MPI requires the same root of all ranks, whatever the counts, so the line is true. The manual never allowed two roots, and makes no exception for empty calls.
The changelog gives the cure: the same arguments on all ranks. Only a sentence of the ledger's entry claimed more, and it is corrected.

**What we decided against.** Leaving the roots of `MPI_Scatterv` out of the ledger would let two roots with data end with 0 again.

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees. The program is erroneous, and the manual of `bed7af62` already said that ranks which disagree about the root may wait for ever.
On 1, 2 and 4 nodes, the two roots gave that line and exit code 1. Legal calls with all counts 0, or all but one, gave the right values and 0, with each rank as the root.
