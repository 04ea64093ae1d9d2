# Two short faults in its first minute can end a job over ssh

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A job is started on the first of three hosts with --hosts. In its first minute the third host is paused for 9.45 s, and as that ends
the first is cut off for 9.45 s. The job should only be delayed, as it is under --join or after that minute. It fails with 75, "machine 2
was silent for more than 10 s", in about half of the jobs, as the faults fall between the keepers' pulses (5 of 12 jobs, and each of 3 runs of this script).

**Promise.** Two faults of up to 9.5 s on different machines that overlap are only delay.

**Cause.** Controller::judge_silences (src/protocol/job/controller.cpp) should judge only "while their links come up", but does so for all of
--join-timeout. It allows 20 s, of which the faults take 18.8, the time since the last pulse up to 1, and the keeper's next call the rest.

**A fix to try.** End that rule when the agents have passed their start. The same rule is a cause of dead-path-to-the-first-host-ends-the-job.

**Test.** Expected to fail: `tests/reproductions/two-short-faults-end-a-young-job`, in `make test-open-bugs`.
