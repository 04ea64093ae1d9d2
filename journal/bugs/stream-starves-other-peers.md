# A stream to one machine held up a message to another

**How it showed.** At 1 Gbit/s, a message of 64 KiB to an idle machine waited for seconds, behind hundreds of megabytes
that were sent to another machine after it.

**Cause.** `Endpoint::pump` moved every channel that met a full outbox to the back, which with up to 8 of them restored
their order. The first took all the room each time. And while room came free bit by bit, a short packet fitted where a
long one did not.

**Fix.** Only a channel that has sent something goes to the back (`output_turns.h`). An outbox that has been full takes
nothing until it is half empty, which is also when the agent wakes the rank.

**Test.** `e2e.turns.SlowLink.a_message_to_another_machine`, and `EndlessStreams.*` among the unit tests.

**Cost.** A rank whose outbox was full refills it in bursts of 1 MiB.

**Review.** The reproduction and the throttled tests pass. 33 jobs of random traffic on a link of 200 Mbit/s lost
nothing and did not hang, but they did not measure fairness. The wake-up of a rank whose outbox is refused was checked
by reading.
