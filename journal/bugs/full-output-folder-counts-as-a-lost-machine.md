# A full disk under `--output-filename` counts as a lost machine

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Over ssh, a rank's copy under --output-filename cannot be written, as on a full disk or over a quota. All ranks finish
with 0. The job then exits with 75 and names a sound machine as lost, so the manual's script requeues it. With
--restarts the finished job is run again, once for each restart while the disk stays full, and a sound host loses its
seat. Seen in 4 of 4 runs of each form. Controls: the same fault with --local-nodes gives 1 after one attempt, and the
same job over ssh without the fault gives 0.

**Promise.** launching.md: "If output cannot be written, the job runs on and exits with 1". restarts.md, rule 1: lost output
ends the job. reference.md: 75 means that a machine or an agent was lost or shut down.

**Cause.** Keeper::on_child_exited (launch/machine/keeper.cpp) takes !has_forwarded_all() for the forwarder's death, and
blames the machine. That is also true of a forwarder that has exited with 0 after a file refused a write. The line
then says "the process that forwards the ranks' output exited with code 0".

**A fix to try.** If the forwarder has exited with 0, merge Outcome::spoilt(kOutputWasLost) instead.

**Test.** Expected to fail: `tests/reproductions/full-output-folder-counts-as-a-lost-machine`, in `make test-open-bugs`.
