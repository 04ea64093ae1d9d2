# A path that passes no data is found five minutes late beside congestion

**How it showed.** One machine streams to machine 0 over a slow cable. A fast path from a third machine then drops every long
packet for good. The error comes after 317 s.

**Cause.** `Health::too_stalled_at` lets a crawl on any link of either machine excuse a stall, for up to five minutes. No
question tests whether this path passes a long packet.

**Still open.** Probes of full size would replace that excuse, since congestion lets some of them through and such a path none.
No fix has been tried.

**Test.** `test_a_path_passes_no_data_while_another_is_congested` in `tests/fault/test_verdict.py`.
