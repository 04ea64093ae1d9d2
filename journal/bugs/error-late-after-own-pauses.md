# A machine's own pauses put an error off beyond 30 s

**How it showed.** A machine refuses all TCP for good, and its agent pauses once for 9.5 s. Or a machine is killed in a quiet
job, and its parent in the tree pauses three times. In both cases some ranks have their error after 30 to 31 s.

**Cause.** A machine leaves its own pauses out of a peer's silence, with no bound on the real time that passes. In a quiet job
only its neighbours in the tree watch a machine.

**Still open.** It needs [one deadline for the verdict](short-faults-add-up.md). No fix has been tried.

**Test.** `test_a_machine_that_refuses_tcp_pauses_once` and `test_the_only_witness_of_a_death_pauses_three_times` in
`tests/fault/test_verdict.py`.
