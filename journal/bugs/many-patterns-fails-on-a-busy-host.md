# Polling many tags past a full pool took too long on a busy host

**How it showed.** The audit's `many-patterns` polls 10,000 tags in turn for one message that waits at its sender. Beside
busy programs it missed its 8 s in about one run of five.

**Cause.** Each polled tag cost a round trip to the sender, and each round trip waited for a core. The one tag that
mattered stayed in the receiver's cache only by chance.

**Fix.** A `kNoMatch` now names the whole run of tags around the queried one that the backlog lacks, and probes for those
need no query. The message is found in three round trips. Posted receives still get an answer each, because each answer
allows the sender one notice with a tag, and that is what keeps their cost [linear](../news-with-a-tag.md).

**Test.** `Polling.UnusedTagsCostNoRoundTrips`, `Polling.AnUnusedTagIsQueriedAfterANewSend` and
`Sending.NoMatchNamesTheUnusedTagsAround`. The audit's scenario is unchanged.

**Cost.** The packet uses two fields that were 0, and a channel is 32 bytes larger. A backlog that itself has thousands of
different tags between the polled ones still costs a round trip for each.

**Review.** The reproduction and the tests pass. In 31 jobs a rank with a full pool probed for random tags, up to the
largest, on two communicators, among probes for their neighbours, while the senders added messages. Each message was
found, and in order.
