# A second SIGTERM to one machine of a `--join` ends the whole job

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A --join of three machines and a spare, with --restarts 3. Machine 1 is evicted, and gets SIGTERM a second time 2 s later,
while the ranks write their checkpoint: from a preStop hook and then the kubelet, from a unit's stop and then systemd's
last sweep, or from an operator in a hurry. All four machines exit with 143, as if the user had stopped the job, with the
spare and all three restarts unused, and no lost machine in the report. Seen in 4 of 4 runs. The same two signals give 75 on
the other machines without --restarts, and a restart with a front. Control: one SIGTERM.

**Promise.** launching.md, Signals: SIGTERM to some machines of a --join is a shutdown, so the job "is restarted or exits with
75". Of a second SIGTERM it says only that the ranks are killed at once.

**Cause.** Peer::on_interrupt (launch/peers/peer.cpp) calls fail_for_good for every signal but a first SIGTERM. That forbids
restarts, so this machine's failure becomes News::kJobsEnd for all.

**A fix to try.** At a second SIGTERM only kill this machine's ranks, and blame the machine. If all machines have had SIGTERM,
the controller takes it for the user's stop anyway.

**Test.** Expected to fail: `tests/reproductions/second-sigterm-to-one-machine-ends-the-job`, in `make test-open-bugs`.
