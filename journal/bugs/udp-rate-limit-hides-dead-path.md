# A limit on bursts of UDP hid a dead path

**Found by.** A tester who tried to break the fix of [shallow-congestion-kills](shallow-congestion-kills.md), which brought it.

**How it showed.** On a fast, idle network a firewall passed only 10 datagrams at once. A path that dropped long packets was then not reported within 45 s, where it had been after 17.

**Cause.** The firewall cut every train short, which passed for a full queue.

**Fix.** A probe whose handshake takes under 2 ms has met no queue, and needs no train. On a slower path the error is [still late](dead-path-behind-a-deep-queue.md).

**Test.** `LinkVerdict.AFirewallThatCutsTrainsShortDoesNotHideADeadPath`.

**Review.** The reproduction passed with the rule that a handshake under 2 ms needs no train. But a full queue on a fast cable is shorter than that: behind other people's traffic in 2 KB
at 10 Mbit/s, or 12 KB at 60 Mbit/s with jumbo frames, that rule ended healthy jobs in 5 of 6 runs. Without it all three settings ran on.
