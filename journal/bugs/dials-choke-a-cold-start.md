# A storm of dials choked starts on a thousand machines

**Found by.** The first [runs on 1,000 machines](../a-thousand-machines.md).

**How it showed.** Ten of eleven starts failed, because some machines opened no new path for a minute.

**Cause.** That network sets a path up at its first use, and every machine dialled all its neighbours at once, four times a second.

**Fix.** [Links open a few at a time](../cold-start.md), since the first release. Five of five starts on 1,000 machines then passed.

**Test.** `ColdStartAtScale.AThousandMachinesCauseNoStorm` and `launch.cold_network`, on models of that network.

**Cost.** [None that we could measure](../cold-start.md) on a warm network.

**Not known.** One later start on 500 machines is said to have failed. No output of it was kept, so we cannot tell whether it was this bug, [its relative](evenly-cold-network-fails-a-start.md), or a real loss.
