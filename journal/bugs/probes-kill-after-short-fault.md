# During congestion, the probes ended a healthy job after one short fault

**Found by.** A tester who tried to break [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** 12 machines ran an all-to-all over 500 kbit/s. After 11 s the cable dropped long packets for 9.4 s. Five of six jobs
ended with "took no data", just after the fault had healed. At `1c29f27` they ran on.

**Cause.** Probes that had failed for 10.9 s were fatal. After a fault of 9.5 s that left 1.4 s, in which a probe had to cross the queue four times.

**Fix.** Four failures must lie outside any fault of 10 s. And only probes [that had room](shallow-congestion-kills.md) count, so those that a full queue drops before
or after the fault no longer add to it.

**Test.** `LinkVerdict.ProbesThatFailForAShortFaultAndAFewSecondsMoreShowNothing`.

**Review** of an earlier form of the fix, in which probes had to fail for 13.9 s. The tester's reproduction passes. So do faults of 9.4 s that drop or refuse TCP, and one behind a shorter
queue. A dead path beside congestion is now told after 25 s. The raised limit was not tried again.

**Review** of the fix with trains. The reproduction passes, and so does a fault of 9.3 s behind a queue of 2 KB. Where a second short fault followed, the probes
[did end healthy jobs](blind-probes-count-a-pause.md) without UDP.
