# An empty sign held a rerun back for a whole term

**Found by.** A developer who played a scheduler's kill. [The written term](../written-term.md) had made it worse.

**How it showed.** A job's processes were killed one after another. The rerun on the same host waited 625 s, since the job had `--grace 600`.

**Cause.** A holder died between making its file and its first beat. An empty file was not tested for its lock, since its holder might be about to take that.

**Fix.** An empty file from this host that stays unlocked counts for 2 s.

**Test.** `test_a_sign_whose_holder_was_killed_as_it_made_it_holds_nothing_back` in `tests/launch/restarts/test_lease_gaps.py`.
