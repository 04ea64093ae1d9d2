# A dead card is often blamed on machine 0

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** 8 machines with --interface eth1, and a front on eth0. One machine's eth1 goes silent for good: a single fault. The job's only line, and the
report's lost_machines, often name the sound machine 0. Control: the machine loses both cards. Six jobs of each; takes 35 s; needs root.

**Test.** Expected to fail: `tests/reproductions/dead-card-blames-a-sound-machine`, in `make test-open-bugs`.
