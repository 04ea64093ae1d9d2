# Machine 0 that is back at a new address spoils a finished job's report

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A --join head:7000 of three machines and a spare, with --restarts 3. Machine 0 is evicted, and the spare takes its seat. Its command
is run again at another address, to which the name now leads, as a new pod's is. It never becomes a spare. The job finishes with 0
and writes its report. Machine 0 then exits with 1, "the join timed out", and rewrites that report to exit_code 1 with that cause.
Seen in 3 of 3 runs. Control: it comes back at its old address, is counted as a spare, and all exit with 0.

**Promise.** restarts.md, rule 5: "Lost machines can return as spares ... with --join, run their command again". reference.md: the report
tells how the job ended.

**Cause.** PeerNetwork::find_first_keeper (launch/peers/peer_network.cpp) looks the name up again only between two attempts, and machine 0
calls nobody. Then Peer::give_up throws, so run_with_console makes an Ending without is_report_anothers, and ReportDelivery::finish
corrects a report that this process never wrote.

**A fix to try.** Look the name up also during a sound attempt, while keeper 0 is not heard. Correct only a report that we have written.

**Test.** Expected to fail: `tests/reproductions/machine-0-back-at-a-new-address-spoils-the-report`, in `make test-open-bugs`.
