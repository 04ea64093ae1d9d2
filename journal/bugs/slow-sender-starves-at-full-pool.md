# A sender behind a slow network starved at a full pool

**Found by.** A tester of the core, on the running system.

**How it showed.** A collector whose pool was full of another tag received from any source. A sender on its own machine had 73 messages
received, and two behind 8 Mbit/s had none. Nothing was lost.

**Cause.** When a sender's data takes over 25 ms, the next sender is asked too. The quick one won, and the slow one's data came while no receive
was posted, and was thrown away. The next receive ran the same race.

**Fix.** The data of one such offer is kept, and the next receive from any source may take it. The shares are now 34, 27 and 27, and
behind 1 Mbit/s 137, 24 and 25 in 20 s.

**Test.** `SilentSender.WhoseDataCameTooLateServesTheNextReceive`.

**Cost.** 64 KiB for each rank. The report counts such data as resent even when it is used after all.

**What failed on the way.** Matching a slow sender by its envelope was dropped on paper. A receive would then wait for a sender that freezes.

**Review.** The reproduction passes, and four slow senders beside three quick ones had even shares. Behind 8 Mbit/s, senders sent three tags and cancelled at random,
while the collector mixed probes, matched probes, and wide and narrow receives, and cancelled those. In four such jobs every message came once,
in order and with its own data. But with several tags in turn [senders still starved](tags-in-turn-starve-senders.md).
