# After 1,024 probes, a receive got another message than its probe had reported

**Found by.** Two independent testers, one of whom called it `many-probes-forget-their-messages`.

**How it showed.** A collector with a full pool probed 3,000 tags from any source, and then received each tag. Hundreds of receives got another sender's message, or were truncated. The job exited with 0.

**Cause.** `Sightings` was a list of 1,024 entries, which dropped its oldest unseen.

**Fix.** A sighting stays until its message is matched or cancelled. There is at most one for each pattern, so they are a map by pattern, and no step visits all of them.
The memory sum has a row for them. [The other fixed tables](../fixed-tables.md) were looked at too.

**Tests.** `ManyProbes.EachReceiveGetsWhatItsProbeReported`. `Sightings.AgreeWithAPlainList` compares the map with the old rules.
