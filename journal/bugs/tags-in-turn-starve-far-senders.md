# Far senders of large messages starved at a full pool if the collector received several tags in turn

**Found by.** A tester who tried to break the fix of [tags-in-turn-starve-senders](tags-in-turn-starve-senders.md).

**How it showed.** A collector whose pool was full of another tag received two tags in turn, each from any source, in messages of 70,000 bytes.
Two senders on its own machine and four on others had shares of 193, 207, 0, 0, 0 and 0. With one tag the shares were even. Nothing was lost.

**Cause.** A large message goes to a sender that has offered it already, or else to the first that answers. A channel remembers only its last offer.
So a far sender was always known for the tag that had just been received, and lost the race for the next.

**Fix.** The receiver keeps one of the offers that were replaced, which it draws by lot (`spare_offer.h`). The shares above are now from 44 to 108,
and with three tags from 18 to 163.

**Test.** `TagsInTurn.AFarSendersLargeMessageWaitsForItsTag`, in the unit tests.

**Cost.** One offer for each rank. As with one tag, a receive may now be matched with a large message whose sender has frozen since its offer.

**What failed on the way.** A second offer in every channel was dropped on paper, for its memory in large jobs.

**Review.** The reproduction passes, also with probes, and the unit tests pass under ASan. Senders of mostly large messages cancelled some, and overwrote each
buffer once its send was over. Their collector mixed tags in turn with wide receives, probes, cancels and grants. In 36 such jobs of 4 to 16 ranks, four of them
behind 200 Mbit/s, each receive got its sender's earliest fitting message, whole, and none hung. Eight recorded jobs, six of them with faults, kept every promise.
Nothing was found. No sender starved, but the shares grow less even with more tags: of 400 receives a far sender had 6 to 13 with six tags, and 3 to 5 with sixteen.
