# A one-way cut of 12.5 s is survived once datagrams have stopped passing

**Found by.** An independent tester of the second fix of [burst-before-a-short-cut-kills](burst-before-a-short-cut-kills.md), on the running system. It came with that fix.

**How it showed.** Four machines had exchanged pings, and a firewall then dropped all UDP. Nothing reached one machine for 12.5 s, and the job ran on with right results, in 7 of 7 runs against none of 5 before.
A cut of 14 s was fatal, and so was this one where UDP always or never passed.

**Cause.** By reading: a machine that has once had a datagram times a cut from the last segment, and here the deaf machine's kernel repeats its segments for some seconds. It widens [sparse-pings-excuse-a-one-way-cut](sparse-pings-excuse-a-one-way-cut.md).

**Still open.** Undoing that fix would cure it, but without it one short cut behind a full queue ended 7 of 16 healthy jobs, which is worse. Demanding a recent datagram would undo it too, since a sound link sends none.
Counting only segments that are no repeats has not been tried.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_long_one_way_cut_after_datagrams_have_stopped_passing`.
