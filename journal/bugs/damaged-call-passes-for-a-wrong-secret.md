# One damaged byte in the join passed for a wrong secret

**Found by.** The recording check, in a drawn job whose packets were corrupted from its launch on.

**How it showed.** A machine with the right secret exited at once, saying that machine 0 "has another secret". The others waited for it until the join timed out. No rank had started. `1c29f27` does the same.

**Cause.** Machine 0 cannot tell a first frame that was damaged from one that was sealed with another key, and gives both the same answer. The caller took one such answer as final.

**Fix.** It calls again, and gives up after eight such answers with no proof of the secret between them. If the join's time ends first, two of them are enough for its line to name the secret.

**Test.** `test_damaged_calls_are_not_taken_for_a_wrong_secret` in `launch.join`.

**Cost.** A wrong secret is told up to 2 s later.

**What failed on the way.** Nothing. `sluice status` still names the secret after one damaged call, as machine 0 does in its advice if the join times out. Neither ends a job.
