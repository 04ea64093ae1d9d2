# A rank that sent itself messages starved all other senders

**Found by.** An independent tester of messages.

**How it showed.** A master kept a token in flight to itself, and received from any source. Its workers got no result through for seconds.

**Cause.** A message to self goes straight into the pool or a receive. So no call had to wait, and none read the inbox. The rank counted as brisk, so the workers held back.

**Fix.** Every 64th message to self goes through the inbox, if a packet is waiting there. Its receive then reads all that came before it.

**Test.** `Starvation.ARankThatLivesOnItsOwnMessagesStillWaitsForItsInboxAtTimes`.
