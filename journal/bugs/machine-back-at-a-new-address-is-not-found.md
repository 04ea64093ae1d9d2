# Under `--join`, a machine that is back at a new address is not found once machine 0 dies

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A --join of three machines and a spare, with --restarts 3. Machine 1 is evicted, and the spare takes its seat. Its command
is run again at another address, as a new pod or a replacement host has, and `sluice status` shows one spare left. Then
machine 0 dies. Three sound machines are left, yet after 87 s all exit with 75: "too few machines are in reach, and no
spare is left". Seen in 5 of 5 runs. Control: machine 1 comes back at its old address, and the job restarts in 25 s.

**Promise.** restarts.md, rule 5: "Lost machines can return as spares ... with --join, run their command again"; Limits:
"With --join, any machine may be lost"; reference.md: spares_left counts the spares in reach.

**Cause.** Without machine 0, keepers meet at the doors of keepers 1 to S, which PeerNetwork::find_door
(launch/peers/peer_network.cpp) takes from the plan's cards. Those change only in Regrouping::begin_attempt, so a keeper
that has come back since is known at its new address only to keeper 0. It beckons the others, but only a keeper that has
never been answered listens for that (await_beckoning).

**A fix to try.** Have the lowest keeper pass on the present cards of keepers 0 to S in its standing, or listen for a beckoner
whenever no door answers.

**Test.** Expected to fail: `tests/reproductions/machine-back-at-a-new-address-is-not-found`, in `make test-open-bugs`.
