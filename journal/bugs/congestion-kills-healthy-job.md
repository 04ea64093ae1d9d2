# Very slow cables end a healthy job

**How it showed.** The cable into each machine is slowed to 64 kbit/s for 40 s, with a queue of 1 s, while the ranks exchange
large halos. Most such jobs end with "took no data" or "was silent".

**Cause.** Going by [the links' rules](../../docs/links.md#slow-or-dead), a starved connection is excused only for 20 s after a
frame was seen to crawl in, and no other traffic counts as a sign of congestion.

**Fix.** Answers that keep coming late are a sign of congestion too, the machine then [asks less](probes-crowd-out-data.md), and a silence has
until [the deadline](short-faults-add-up.md).

**Test.** `test_cables_of_64_kbit` in `tests/fault/test_verdict.py`, which `make test-verdict` runs.

**Cost.** [A dead path behind such a queue](dead-path-behind-a-deep-queue.md) is found late.

**Review.** The reproduction passes. A tester also ran all-to-alls of 8 to 16 machines behind queues of under 0.4 s.
From 500 kbit/s up they ran on. At 300 kbit/s and below most [were ended](dead-path-beside-congestion.md) where UDP
passed, and so were some beside a flood of twice the cable's rate.
