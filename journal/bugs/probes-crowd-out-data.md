# The links' own pings and dials fill a slow cable

**How it showed.** 32 machines in two racks run one all-to-all across 1 Mbit/s, or across 2 Mbit/s with UDP blocked, with a
queue of 200 KB. The job ends within 30 s. In one such run the cable carried 0.55 MB of data and 3.4 MB of short packets.

**Cause.** No question backs off. A machine sends up to 200 pings a second however late the answers are, each of which is a dial
where UDP is blocked, and each link adds four dials a second. So no frame is seen to crawl, and congestion is not recognised.

**Fix.** While any link's answers come late, the machine pings a tenth as often and dials every 2.5 to 5 s. If datagrams pass, it does not dial
just to ask. On a network that answers promptly nothing is held back, so a short gap between two cuts is still found.

**Test.** `test_pings_must_leave_room_for_data` and `test_dials_must_leave_room_for_data` in `tests/fault/test_verdict.py`, which `make test-verdict` runs.

**Cost.** Behind a deep queue, a link takes up to 1.5 s longer to find that a cut has ended, or 5 s without UDP.

**Review.** The reproduction passes, with and without UDP. A tester noted that the thrift needs late answers, so a short
queue never calls for it. Jobs behind such a queue [were ended](dead-path-beside-congestion.md).
