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
