# A short cut of all of machine 0's children is laid to machine 0

**Found by.** An independent tester of the fix of [rack-cut-blames-a-sound-machine](rack-cut-blames-a-sound-machine.md), on the running system. The build before that fix has it too.

**How it showed.** Machines 1 to 16 of 40 were cut off together for 4 s, and machine 5 overflowed. The report's `stall` named machine 0's link, in 3 of 3 runs. With machines 1 to 15 it named machine 5's alert. No message was harmed.

**Cause.** By reading: after a late alert, machine 0 takes itself for cut off if it has heard none of its children meanwhile.

**Still open.** No fix was tried. Machine 0 could go by the second root too, whose link stays sound here.

**Test.** Expected to fail, in `tests/fault/test_fence.py`:
`test_machine_0_is_not_blamed_for_a_cut_of_all_its_children`.
