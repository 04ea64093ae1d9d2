# Tests that ask for more than is promised can fail on a crowded host

**Found by.** Runs of the suite beside other work, [mostly at loads of 100 to 400](../steady-tests.md) on 32 cores.

| What can fail | Why no promise is broken |
|---|---|
| The times of `many-patterns`, `Pace`, `FrozenSenderWithCores`, `sluice check`, `ClosedJoin`, the series, ScaLAPACK and the collectives under ASan (K107) | These limits guard against a slower runtime. No speed is promised to ranks that wait for a core, and no answer was wrong. |
| The advice, five recoveries in a flood, no large message through an agent, the status of 1,000 machines and two SIGTERMs, after a stall of 0.4 to 1 s (K108) | Each behaviour is defined by a time, and the stall changes the case. For example, a message that stands still for 1 s is meant to go through the agents. |
| An idle agent's 1% of a core, beside compilers (K108) | It makes the same 35 wake-ups a second, but each is charged up to four times as much. Without compilers it takes under 0.4%. |
| A fuzzer, in one run and not the next (K119) | What it finds would be a new bug. That its runs differ is none. |
| The simulator's seed 98785219 (K119) | No link uses the pair that is cut, so the job goes on, and the checker wrongly demanded its end within 30 s. [That check is replaced](../rare-seeds.md), and the seed passes. The three seeds that made "one in eight million" were [a bug](idle-path-cut-told-late.md), and pass. |
