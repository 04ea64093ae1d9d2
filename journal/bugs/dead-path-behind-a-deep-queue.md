# A path that passes no data is found late behind a deep queue

**How it showed.** This is what remains of [dead-path-beside-congestion](dead-path-beside-congestion.md). If the path that drops long
packets itself has a round trip during congestion that is over 0.25 s, or over 10 ms and varies, the error comes 20 s after the congestion has gone, or after five minutes. The same holds while that path loses
about half of its short packets, or [far fewer if its round trip is over 0.1 s](shallow-congestion-kills.md).

Where only other people's traffic fills the queue, this is a regression. `1c29f27` saw no congestion there and gave the path up after about 17 s, but for the
same reason it [ended healthy jobs](others-traffic-kills.md).

**Cause.** Late answers are a sign of congestion, which excuses a stall, and the link does not probe behind such a queue.

**Still open.** A probe takes two round trips, and a full queue that counts bytes drops long packets while it passes short ones. So the few
probes that fit into 30 s can all fail on a sound path, and more would add to the queue. The healthy job was given the benefit of the doubt.
Probes behind a queue of 0.3 s each way [did end healthy jobs](shallow-congestion-kills.md).

**Test.** `test_a_path_behind_a_deep_queue_passes_no_data` in `tests/fault/test_verdict.py`, which `make test-verdict` runs.

**Review.** Only read. The short queues that a tester tried bear out the fear: there
[all probes failed on a sound path](dead-path-beside-congestion.md).
