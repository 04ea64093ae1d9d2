# Dials that only the peer's kernel had answered used up an agent's descriptors

**Found by.** A tester who tried to break the fix of [dials-use-up-descriptors](dials-use-up-descriptors.md).

**How it showed.** 32 machines ran with UDP blocked and a limit of 90 open files. Ten times, all of machine 0's packets of over 64 bytes were dropped
for 9.5 s, so that connections opened and carried nothing. Six of six jobs ended with "was silent".

**Cause.** A crowded agent gave up only the dials that had no answer at all. Each link still kept up to six that waited for the peer's welcome.

**Fix.** A crowded agent's new dial replaces all of its link's older ones. Six of six such jobs then finished, and used at most 81 descriptors.

**Test.** `LinkDialer.LeavesDescriptorsIfOnlyThePeersKernelsAnswer`.

**Cost.** A crowded agent waits for a welcome for only 1 s, or two known round trips.

**What failed on the way.** In another trial, of five such jobs on three cores, one still ended at its first fault, with descriptors to spare. The cause
was not found. Such dials follow each other only once a second, which leaves little of the 10.9 s after a fault of 9.5 s.

**Review.** The reproduction and the test pass, with at most 75 descriptors. A job of 32 machines with 90 descriptors started as quickly as one with 4,096 when all shared 5 Mbit/s.
When all shared 1 Mbit/s behind a queue of 3 s, the job failed with either limit, so that says nothing about this fix.

**A later try at that one failure (K123).** Six jobs of 32 machines on three cores, with no UDP and 90 descriptors, each survived two such faults. The verdict has been rebuilt since, but we cannot show that this cured it, so [it is open](crowded-dials-ended-a-job-once.md).
