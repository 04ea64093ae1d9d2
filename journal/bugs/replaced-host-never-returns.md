# A host that an added one has replaced never returns as a spare

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A job over ssh has a host file with hosts 0 and 1, and --restarts 3. Host 0 loses power, and the operator adds host 2, which takes
its seat. Host 0 is up again within a minute, and in the file. Then host 1 shuts down. The job waits "for a host to
take the place of machine 1", never logs in to host 0, and exits with 75. Taking host 0 out of the file and adding it again does not
help, and nor does that for a drained host, so a fixed set of hosts cannot be serviced in turn. Seen in 3 of 3 runs.
Control: host 2 is a spare from the start, and host 0 returns as one.

**Promise.** restarts.md, rule 5: "Lost machines can return as spares, for 10 minutes. The front logs in to them again ... Hosts that
you add to --hostfile replace lost ones too."

**Cause.** SshStarter::on_successor (launch/starters/ssh_starter.cpp) overwrites the keeper's host with the added one, and the old name
is forgotten. hosts_added_to leaves out every name that the file had at the start (Spreading::use_hosts), and AddedHosts::take never
gives a name twice.

**A fix to try.** Offer every host of the file that has no keeper now; leave a drained one out only until it has been missing from the file.

**Test.** Expected to fail: `tests/reproductions/replaced-host-never-returns`, in `make test-open-bugs`.
