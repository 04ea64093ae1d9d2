# A rank slept although it could have sent

**How it showed.** It was read in the code, and a unit test confirmed it. With 8 or more channels whose paths were full, a
packet for a path that had room stayed unsent until later ticks of 250 ms had brought its channel to the front.

**Cause.** `Endpoint::pump` gave up after 8 refusals, because thousands of channels may share the one outbox. But each
rank of the same machine has an inbox of its own, so those refusals said nothing about the next channel.

**Fix.** Channels within the machine have their own queue, and all of them are tried. The limit of 8 remains for the
channels that share the outbox, where the rank is woken as soon as there is room.

**Test.** `NarrowPaths.OneInboxWithRoomIsServedBehindManyFullOnes` and the two tests after it.

**Cost.** A pump tries every full inbox of the machine, and not only 8.

**Review.** The unit tests pass. Eight refused channels now keep their places, so the code was read for a refusal that
has another cause than the shared outbox. There is none, since a shortcut that cannot take a packet falls back on it.
