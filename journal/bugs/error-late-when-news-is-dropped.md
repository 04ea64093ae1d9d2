# The news of a failure cannot cross the path that caused it

**How it showed.** One machine's packets of over 200 bytes are dropped for good. It gives up after 17 s, and the others only
after 31 to 32 s.

**Cause.** Only the sending end judges a path that passes no data. Its news is too long to pass, and it goes on answering pings
for 4 s. The others then need 10.9 s of silence.

**Fix.** Pongs and greetings say that the job has failed. The peer waits 3 s for the reason, and then fails without it.

**Test.** `test_the_path_that_passes_no_data_drops_the_news_too` in `tests/fault/test_verdict.py`, and `ItReachesAPeerEvenIfItsReasonCannot`.

**Cost.** Two bits in every receipt.

**What failed on the way.** Under congestion 3 s is too short for the name of a dead rank to arrive, so there the peer waits 10.9 s, unless a second
flag says that this very link has been given up.

**Review.** The reproduction passes. When a tester dropped one machine's long packets or all its TCP for good, on a
network without congestion, everyone was told within 20 s. Datagrams and hellos with forged flags ended no job.
