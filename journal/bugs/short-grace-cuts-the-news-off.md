# With a short `--grace`, a machine leaves before its neighbours have been told

**Found by.** A tester who tried to break [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** With `--grace 1`, one of four machines loses power, and 19 s later the root is cut off for 9.4 s. The others have their error after
31 to 42 s. With the default grace they have it in time. `1c29f27` decided at 10.9 s, and so told them in time.

**Cause.** The root decides at 20 s, and would go on telling its neighbours for 10.9 s. But `Countdown` ended it 1 s after the grace, so they
had to wait out its silence, unless its kernel happened to deliver the news after the cut.

**Fix.** The ranks are killed when the grace is over, and whatever they have left behind a second later, as before. But the agent stays for as long as
`Machine::owes_news()`: a neighbour in the tree has not acknowledged the news, and has not been given up. That holds under another launcher too. It does not
hold after a signal, whose sender will not wait, or with `--local-nodes`, whose launcher ends all machines together.

**Test.** `ToldLate.test_an_agent_outstays_a_short_grace_to_tell_a_neighbour` in `tests/fault/test_verdict.py`, and
`test_a_short_grace_and_a_cut_of_the_only_witness`, which `make test-verdict` runs.

**Cost.** While a neighbour is out of reach, a failed job's `sluice run` returns, and writes its report, up to 10.9 s after the error, however short the grace is.

**What failed on the way.** Nothing was tried and dropped. A neighbour cannot instead take the first refusal after a silence for a death, because a firewall's short fault looks the same.

**Review.** A rank was killed while a neighbour was cut off, with a grace of 0 and of 1 s. Its wrapper had a chain of 40 descendants and a loop that forks, and all ignored SIGTERM.
All were gone 1.1 s after the grace, and `sluice run` returned with its report after 10.9 s. SIGINT and SIGTERM ended that wait at once. The change for other launchers was only read.
