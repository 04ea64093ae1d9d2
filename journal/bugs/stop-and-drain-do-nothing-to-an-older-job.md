# `sluice stop` and `sluice drain` exited with 0 and did nothing to a job of an older release

**Found by.** An independent tester of the operator's tools.

**How it showed.** After an upgrade, a running job of 0.2.0 took both for other requests, and answered them.

**Cause.** Any answer but a refusal counted as a grant.

**Fix.** A grant has a key of its own, and an answer that does not fit its request is an error that names the cause. A job of `960cbcf4` obeys, but grants in the words of 0.2.0's answer, so the command first exited with 1 there too. It now follows such an answer with the drain of a host that cannot exist, which only `960cbcf4` refuses.

**Test.** `tests/status/test_other_release.py`.
