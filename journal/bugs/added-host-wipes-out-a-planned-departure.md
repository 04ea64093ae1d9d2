# A shutdown uses up a restart if an added host replaces it

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A job over ssh has --restarts 1. The operator adds a host to its host file, and then shuts one of its hosts down. The restart is
counted, and the line and the report's lost_machines name the new, sound host as the one that was shut down. So at the next such
exchange the job has used up its restarts, and exits with 75. Seen in 3 of 3 runs, and in 2 of 20 jobs with random faults.
With --join the restart is counted if an evicted machine's command is run again while the other ranks are still in their grace.
Controls: each host is added 5 s after the shutdown; the command is run again 12 s later.

**Promise.** restarts.md, rule 2: "A planned departure uses up no restart"; rule 5: added hosts replace lost ones. reference.md:
lost_machines tells what was lost.

**Cause.** The leaving keeper counts as lost as soon as its own ranks have ended (Controller::is_lost), while the attempt waits 2 s for
further signals, or for other ranks. SshStarter::advance gives its number to the added host at once. Controller::on_successor then
resets that keeper's `leave`, and Front::on_successor its name, before judge_stop_requests reads them. Regrouping::on_heard
does the same for a keeper that has been started afresh.

**A fix to try.** Replace no keeper of the roster while the attempt is running, or note the loss and its leave in on_successor.

**Test.** Expected to fail: `tests/reproductions/added-host-wipes-out-a-planned-departure`, in `make test-open-bugs`.
