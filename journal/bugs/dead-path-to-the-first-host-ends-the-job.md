# A dead path to the front's host ends the job

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A job is started on the first of four hosts with --hosts, and without --restarts. The path between that host and the third dies, while
the others reach both. The links go round it in a second, but the job is lost all the same (3 of 3 runs):
  - within --join-timeout of the start (a minute or more), it fails 20 s later with 75, "machine 2 was silent";
  - after that, a program that prints nothing runs to its end, all ranks finish with 0, and the job then exits with 75, "worth running again";
  - and a program that prints stands still with no word once the host's buffers are full, and so do all ranks that wait for it.
The same path only delays a --join, and so does a dead path between two other hosts. In a Slurm batch script the front is on the first
node too. The known bug "a dead path to the controller costs a restart" is only of jobs with --restarts, and says that others need no lease.

**Promise.** "Two machines lose their path, while others reach both: the job is delayed by 1 to 3 s, and goes round", and exit
code 0 after a sound job. Even by launching.md, a front that is out of reach only makes ranks wait, for up to 10 minutes.

**Cause.** Uplink (src/launch/machine/uplink.cpp) has no detour, and Controller::judge_silences (src/protocol/job/controller.cpp) takes a
silent keeper for a lost machine while "now - began_ < start_timeout", though the links have long been up, and again once any machine has
ended, though machine 0's agent has just told it that every rank exited with 0.

**A fix to try.** Carry a keeper's line through another keeper when it is silent. Until then, end the first rule when the agents have passed their
start, and believe the agents' outcome at the end.

**Test.** Expected to fail: `tests/reproductions/dead-path-to-the-first-host-ends-the-job`, in `make test-open-bugs`.
