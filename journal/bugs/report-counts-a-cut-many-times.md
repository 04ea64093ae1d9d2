# After a short cut, the report said that recoveries had stopped the job for longer than it ran

**Found by.** A tester of the core, on the running system.

**How it showed.** One machine was cut off for 3 s while others overflowed. The job ran for 5.7 s, and `quiesced_ms` said 118 s.

**Cause.** Every recovery that fences such a machine lasts until the cut heals, and their times were added up.

**Fix.** Time in which several recoveries were under way counts once. Each recovery's own time is unchanged.

**Test.** `RecoveryLog.RecoveriesThatOverlapStopTheJobOnlyOnce`.

**Cost.** None.

**Review.** The reproduction now gives 3.2 s for a cut of 3 s in a job of 5.4 s, 2.3 s for a stop and 0.4 s with no fault. The change was read, and no further variant was tried.
