# A machine's own pauses put an error off beyond 30 s

**Found by.** The history does not say. The developers first recorded it in 85b3ab4d.

**How it showed.** A machine refuses all TCP for good, and its agent pauses once for 9.5 s. Or a machine is killed in a quiet
job, and its parent in the tree pauses three times. In both cases some ranks have their error after 30 to 31 s.

**Cause.** A machine leaves its own pauses out of a peer's silence, with no bound on the real time that passes. In a quiet job
only its neighbours in the tree watch a machine.

**Fix.** Pauses no longer put off [the deadline](short-faults-add-up.md); a machine that wakes past it gets 250 ms to read. Dials that are refused for 10.9 s are
fatal whatever the machine did in between. A failed machine waits 10.9 s for its neighbours in the tree, so that one in a short fault is told.

Since [idle links have a deadline](idle-path-cut-told-late.md), the parent is no longer the only witness: where UDP passes, any neighbour in the grid tells of the death within 28 s.

**Still open** for a survivor that is stopped from before the deadline until after the 30 s, with gaps too short to read in. It acts only when it wakes, and no rule can make a stopped process fail a call.
Repeated short cuts of other machines, or congestion, also put the idle links' deadline off.

**Test.** `test_a_machine_that_refuses_tcp_pauses_once` and `test_the_only_witness_of_a_death_pauses_three_times`
in `tests/fault/test_verdict.py`, and `AShortCutOfASurvivorDelaysTheNewsNoFurtherThanThirtySeconds`.
`IdlePath.ItTellsOfADeathWhoseWitnessInTheTreeKeepsPausing` has the other witnesses.
Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_survivor_pauses_twice_across_the_deadline`.

**Cost.** A failed job can take 7 s longer to leave a machine.

**Review.** The reproduction passes. A tester took a machine's power, and then paused or cut off the root or a leaf for
9.4 s across the deadline. With the default grace all survivors were told within 29.1 s. But with `--grace 1` the
launcher left 2 s after the verdict, and the machines beyond the cut were told after up to 42 s.
