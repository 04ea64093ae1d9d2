# The job's protection is no better than its secret

**Found by.** The developers, who had written it down as a limit.

**How it showed.** A weak secret can be guessed at the join's port, someone who can alter another launcher's traffic can learn the secret, and a fallback AES may leak by its timing on the same machine.

**Why it is no bug.** P7 is a promise about those who do not have the secret, and [the manual](../../docs/security.md#what-is-not-protected) lists these three among what it does not protect.

- **Guessing.** Each guess takes a connection, as promised. The secrets that Sluice makes up are random, and one of 16 random letters would take over 10^10 years at 10,000 guesses a second.
- **Another launcher's traffic.** The agents [share nothing beforehand](hosted-secret-in-the-clear.md), so they must trust the launcher that tells them who belongs to the job.
  A variable that the user has `srun` export travels before any of Sluice's code runs. The manual said both at `bd9037a`.
- **The fallback AES, and the lack of an outside review.** These are risks. Nobody has shown a key recovered or a frame forged, and no attempt is recorded. Either would be a new bug.

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees with this argument, and ran nothing for it.
