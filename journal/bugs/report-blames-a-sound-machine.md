# The report blamed a sound machine for a slow recovery

**Found by.** A tester of the core, on the running system.

**How it showed.** One machine of seven was cut off, and so a recovery took 2 s. The summary said that another machine had held it up for 25 ms. And when two frozen
machines woke together, 3 of 35 jobs fenced a third, which had never been silent. No message was harmed.

**Cause.** Only a parent that still waits measures a late report, and nobody waits for a fenced machine. In the second case, the third machine had reported its links to the other two as undrained.
They confirmed before its update came, and it was named as the end that those links had in common.

**Fix.** If the resume took most of a recovery's time, that counts as a delay on the link of the machine that resumed last. And a machine that confirms only when it could have been
fenced is a latecomer for 25 ms, in which its links count against nobody else.

**Test.** `fault.fence.OnTheNetwork.a_machine_that_is_cut_off_is_blamed_for_its_late_resume`, and `Fence.NobodyIsNamedForItsLinksWithMachinesThatHaveJustWoken`.

**Cost.** A recovery can take up to 25 ms longer, if a machine freezes after its report while it has undrained links with latecomers.

**Review.** Both reproductions pass: none of 30 jobs fenced a sound machine. The unit test fails if `find_fence` ignores the latecomers; no test covers how `Recovery` feeds them. The right machine
was named for a cut in either direction, under the strict rule, and with radix 2. [A collector that was cut off](cut-collector-gets-a-sender-blamed.md) got a sender blamed. The new stall also made
a slow resume its own excuse in a figure of the audit, which now ignores it. The fault test passes under TSan.
