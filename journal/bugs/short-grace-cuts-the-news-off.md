# With a short `--grace`, a machine leaves before its neighbours have been told

**Found by.** A tester who tried to break [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** With `--grace 1`, one of four machines loses power, and 19 s later the root is cut off for 9.4 s. The others have their error after
31 to 42 s. With the default grace they have it in time. `1c29f27` decided at 10.9 s, and so told them in time.

**Cause.** The root decides at 20 s, and would go on telling its neighbours for 10.9 s. But `Countdown` ends it 1 s after the grace, so they
must wait out its silence, unless its kernel happens to deliver the news after the cut.

**Still open.** No fix has been tried. The agent should outstay the ranks, which changes how soon every kind of launcher returns after a failure.

**Test.** `test_a_short_grace_and_a_cut_of_the_only_witness` in `tests/fault/test_verdict.py`, which `make test-verdict` runs. It is expected to fail.
