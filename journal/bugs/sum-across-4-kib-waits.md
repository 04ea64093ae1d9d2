# Ranks whose counts for a sum lay on both sides of 4 KiB waited for ever

**Found by.** An independent tester of the carriers, with 1 double against 600. Such a program breaks MPI's rules, but 0.2.0 gave it an error.

**Cause.** The short sum went by carriers and the long one by the tree, so the two never met.

**Fix.** Where a team has carriers, a sum that takes the tree first sends one word by carriers, under the stamp of its whole length. Sums of up to 4 KiB are as they were.
Ranks of which some have a vector too long for the tree still wait, as they did in 0.2.0 and as the manual says.

**Cost.** One short sum more for each such sum. On an idle host, with 16 ranks as 4 machines and four turns of each build, a sum of 4,800 bytes went from 46 to 50 µs to 60 to 69, and one of 32 KiB from 153 to 189 µs to 171 to 242. One of 8 bytes stayed at 11 µs.

**Test.** `Carriers.AllRanksHearOfAnotherLengthAndStayInStep`, which now has 600 words too.
