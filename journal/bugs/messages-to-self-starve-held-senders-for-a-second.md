# While its pool was full, a rank's messages to itself shut out the held senders

**Found by.** An independent tester of [the fix for the inbox](messages-to-self-starve-all-other-senders.md).

**How it showed.** With two workers there were gaps of about 1 s. With one, we saw it get no result through in a whole run of 3 s.

**Cause.** The rank's own message was in the inbox as soon as its receive from any source was posted. So no such receive lasted until a query was sent.

**Fix.** While any channel is held, a rank rejects its own message if a receive from any source would take it. Its channel then takes turns with the others. The longest gap fell to 8 to 14 ms, on a busy host.

**Cost.** Those messages need a query meanwhile, and count as rejected.

**Test.** `Starvation.AHeldSenderIsServedBesideARanksOwnMessages`.
