# A machine that has no roster yet waits for a lost machine 0 until the join's timeout

**Found by.** A tester who cut machines off at each packet of a start, on the running system.

**How it showed.** Machine 0 was cut off for good while it sent the roster. It and the guests that had the roster failed after 27 s. The other guests failed after 63 s, and said that machine 0 had not
started the job. No rank of theirs had been started.

**Cause.** Such a guest cannot tell this from a machine 0 that still waits for others, or is being restarted, and the join promises to outlive both.

**Still open.** Two fixes were considered, and neither was built. A seated guest could give up after 30 s of silence, but a reboot takes longer, and any machine may be restarted until the job begins.
Or machine 0 could first have every guest confirm that the job is about to begin. A cut just before that would then hold up all machines until the timeout, and not only the guest.
No rule can keep both promises. Let machine 0 lose power while it waits for others, and in one run come back after 40 s. For those 40 s a guest gets the same packets in both runs, so it either gives up a start that would succeed, or tells of the loss late.
That argument covers a machine 0 that is lost before it has sent any roster. It does not cover the test, in which other machines have the roster and know that the job has failed. They could tell the guest, but it heeds only machine 0 until it has the roster. That has not been built.
No MPI call waits meanwhile, since the guest has no ranks, and the machines that have ranks fail within 27 s.

**Test.** Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_machine_zero_is_cut_off_before_a_guest_has_the_roster`.
