# The links' own pings and dials fill a slow cable

**How it showed.** 32 machines in two racks run one all-to-all across 1 Mbit/s, or across 2 Mbit/s with UDP blocked, with a
queue of 200 KB. The job ends within 30 s. In one such run the cable carried 0.55 MB of data and 3.4 MB of short packets.

**Cause.** No question backs off. A machine sends up to 200 pings a second however late the answers are, each of which is a dial
where UDP is blocked, and each link adds four dials a second. So no frame is seen to crawl, and congestion is not recognised.

**Still open.** In a rough trial, far fewer pings and dials let 4 of 4 jobs finish, together with the changes in
[others-traffic-kills](others-traffic-kills.md) and [deep-queue-kills](deep-queue-kills.md). But that lost the ability to heal a
link in a gap of 50 ms between two cuts. It needs a budget for each machine that shrinks only when answers come late.

**Test.** `test_pings_must_leave_room_for_data` and `test_dials_must_leave_room_for_data` in `tests/fault/test_verdict.py`,
which `make test-open-bugs` runs.
