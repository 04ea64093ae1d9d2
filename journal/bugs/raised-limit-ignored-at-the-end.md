# A raised silence limit does not hold at a job's end

**How it showed.** With `--silence-limit 30s`, a cut of 15 s as the job ends makes one machine of a successful job exit with 1.
With `off` that machine hangs. With `off`, a machine that is cut off for 6 s while a rank dies elsewhere never hears of it.

**Cause.** Whatever the limit is, a machine leaves 10.9 s after the job's end, or 4 s after its failure. The one that was cut
off takes no notice when its dials are then refused.

**Still open.** Those two waits should grow with the limit, or refused dials should tell that the peer has left. No fix has been
tried.

**Test.** `RaisedLimit` in `tests/fault/test_verdict.py`. Only `make test-open-bugs` runs the case that waits a minute for a
hang.
