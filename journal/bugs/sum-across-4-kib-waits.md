# Ranks whose counts for a sum lay on both sides of 4 KiB waited for ever

**Found by.** An independent tester of the carriers, with 1 double against 600. Such a program breaks MPI's rules, but 0.2.0 gave it an error.

**Cause.** The short sum went by carriers and the long one by the tree, so the two never met.

**Fix.** Where a team has carriers, a sum that takes the tree first sends one word by carriers, under the stamp of its whole length. Sums of up to 4 KiB are as they were.
Ranks of which some have a vector too long for the tree still wait, as they did in 0.2.0 and as the manual says.

**Test.** `Carriers.AllRanksHearOfAnotherLengthAndStayInStep`, which now has 600 words too.
