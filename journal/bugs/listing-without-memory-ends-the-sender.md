# A listing that found no memory ended its sender

**Found by.** An independent tester of [asking ahead](../asking-ahead.md), which had brought it in. It was never released.

**How it showed.** A sender had 50,000 messages held back and 1 MiB of address space left. One query ended the job. 960cbcf4 finished.

**Cause.** A listing indexes the whole backlog, and a failed allocation there was fatal.

**Fix.** The index is dropped, and the sender answers without a listing or previews by tag.

**Test.** `TagsOfABacklog.AreNotListedIfTheirIndexFindsNoMemory`.
