# `sluice status --watch` said that a running job had ended

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** The watching host lost its link for 3 s. The command said that the job had ended, and exited with 0.

**Cause.** Any connection that failed or closed without an answer was taken for the job's end.

**Fix.** With `--join`, only a refused connection is. On the job's own host, only the disappearance of its sockets is. Anything else gives a
line, and the watch goes on.

**Still open** for a firewall that answers with a refusal, which looks like the job's end.

**Test.** `test_a_lost_link_is_not_the_jobs_end` in `tests/launch/output/test_watch.py`.
`test_nor_is_a_firewalls_refusal` in `tests/launch/output/test_watch.py` is expected to fail.

**Cost.** A watch does not end by itself if machine 0's host is switched off as the job ends.

**What failed on the way.** Nothing.

**Review.** The reproduction and the test pass. Watches of a job of one machine, with `--join` and without, ended with the job and exited with 0. No
other fault of the network was tried.

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and the tests named here.
