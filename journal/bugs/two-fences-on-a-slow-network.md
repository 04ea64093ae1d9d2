# On a slow network, one recovery can name twice the 2%

**Found by.** The simulator, in 4 of 400 runs with congestion.

**How it showed.** This is what remains of [fence-names-a-sound-machine](fence-names-a-sound-machine.md). The two roots fence different machines, and the report
names those of both. No message is harmed.

**Cause.** The roots' clocks are compared only to within a round trip. If that takes over 10 ms and the decisions were closer, nothing tells which was first.

**Still open.** A guess would keep the report within 2%, but could leave out a machine that the job really went on without, which is worse than naming one too many.

**Test.** `fault.verdict.Simulated.a_recovery_names_one_fence_under_congestion`, which is expected to fail.
