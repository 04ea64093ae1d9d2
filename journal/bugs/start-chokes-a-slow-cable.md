# A start chokes a very slow cable

**Found by.** A tester who tried to break the fix of [lost-before-links-are-up](lost-before-links-are-up.md).

**How it showed.** Two racks of 16 machines start over a cable of 200 to 300 kbit/s. The job was still starting after 95 s, although `--join-timeout` is 68 s. Two that were left to run
failed after 326 and 374 s. One at 200 kbit/s was ended by the check-ins at 25 s.
With 500 kbit/s it took 8 to 12 s. `1c29f27` started one such job in 62 s, and ended two with "took no data".

**Cause.** A trace showed that over half of what was offered to the cable were status digests and TCP's repeats of them. Every machine appended one each second, whether or not the last had arrived. Fifteen children
need 100 kbit/s for that, so once the handshakes had held them up, their backlog never cleared. The records that end the start waited behind it.

**Fix.** A machine sends no digest while its last one is undelivered. The whole job then took 22 s over 300 kbit/s, and 50 to 75 s over 250 kbit/s.

**Still open.** Over 200 kbit/s the handshakes of the 256 links that cross the cable fill it by themselves. If one machine does not complete its own with machine 0 in time, the check-ins end the job at 25 s, as they did in three runs of three.
Raising `--silence-limit` moves that deadline. Of 13 later runs on a busy host, two were ended so, and four started after 80 to 87 s. The others had neither finished nor failed when they were given up, after 120 to 330 s.
Those whose logs were kept were still starting, long after `--join-timeout`. The kernels' repeats for abandoned handshakes, beside new dials, kept the cable full. Over 250 kbit/s 1 job of 22 did not finish in 120 s,
so the ordinary test at that rate can fail too.

**Test.** The unit test `ColdStart.StatusDigestsDoNotPileUpOnALinkThatIsHeldUp`. `make test-verdict` runs `test_32_machines_start_over_250_kbit` in `tests/fault/test_verdict.py`, and the same over 200 kbit/s, which is expected to fail.

**Cost.** Where a link of the tree takes over a second to deliver, the metrics and the history of the pools have fewer samples from below it.

**What failed on the way.** Neither checking in a sixth as often nor asking without haste on those links cured it, alone or together. Holding digests back only during the start brought the links up, but they then piled up in the running job.

**Review.** The reproduction started in 46 s, and the test over 250 kbit/s passed. In a tree of seven machines, a far leaf's counters reached the metrics nearly every second, also through resets of its connections and over a full cable of 2 Mbit/s, as at `1c29f27`.
After a cut of 8 s they caught up within 2 s. `sluice status` answered throughout, the reports had the final counts, and a deadlock after a cut was announced. The `status` tests pass.
