# Senders starved at a full pool if the collector received several tags in turn

**Found by.** A tester who tried to break the fix of [slow-sender-starves-at-full-pool](slow-sender-starves-at-full-pool.md).

**How it showed.** A collector whose pool was full of another tag received two tags in turn, each from any source. Six senders on its own machine,
with one tag each, had shares of 0, 188, 1, 0, 189 and 2. `1c29f27` does the same. With one near sender and two behind 8 Mbit/s, each with both tags, the shares
were 100, 0 and 0. Nothing was lost.

**Cause.** There were two. The rounds for all patterns turn one list of senders, and two rounds could turn it full circle. And a slow sender's late data
was kept for the very next receive only, which wanted the other tag.

**Fix.** One round in eight begins with a sender that is drawn by lot. Late data is kept with its offer, and gives way to newer data only one time in
sixteen. The shares above are now from 21 to 93, and 80, 7 and 7. So no sender starves, but the shares are not even.

**Test.** `TagsInTurn`, in the unit tests.

**Cost.** One round in eight first walks along the list of held senders. With one tag the turns are no longer strictly in order: six senders had from 59 to 66.

**What failed on the way.** Putting each winner last was dropped on paper. A sender that alone has one tag would then never be asked first for the other.

**Review.** The reproduction passes, also with three and six tags, and with probes. A collector mixed wide and narrow receives, probes, matched probes and cancels,
and checked that each got its sender's earliest fitting message. It did in 34 jobs of 4 to 2,304 ranks, four of them behind 12 Mbit/s, and none hung.
Ten recorded jobs with faults kept every promise. But [far senders of large messages still starved](tags-in-turn-starve-far-senders.md).
