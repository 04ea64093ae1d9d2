# A long one-way cut is survived if the victim's pings stop coming

**Found by.** A tester who tried to break the fix of [burst-before-a-short-cut-kills](burst-before-a-short-cut-kills.md), on the running system. It came with that fix, and with that of
[lost-answers-draw-out-a-cut](lost-answers-draw-out-a-cut.md).

**How it showed.** A firewall passed only 2 or 5 datagrams a second. Nothing reached one machine for 11.55 s, and in 12 of 20 runs the job went on. Before those fixes it never did.
At 20 datagrams a second every such cut was fatal, and one that lasts always is.

**Cause.** After 5 s without any packet, only that spell counts as the cut. In a one-way cut the victim's pings normally prevent such a spell.

**Still open. Half of the cause was taken out in a trial, and put back.** With a cut's beginning left where the silence began, 6 of 20 such cuts were still survived. And that rule is what keeps
[a full queue before a short cut](burst-before-a-short-cut-kills.md) from ending healthy jobs. Taking out the other half too gives the older build, which ended every one of these cuts, and more healthy jobs.

The judge's agent gets the same packets in both cases: some pings, and then nothing for under 10 s. That does not prove that there is no fix, since in a one-way cut its kernel still gets the victim's dials, which never complete.
Nothing reads those. A job that outlives a long cut loses nothing, so the rules stay.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_a_long_one_way_cut_during_which_the_pings_stop`.
