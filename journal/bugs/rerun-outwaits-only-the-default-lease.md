# A rerun waited 35 s for old ranks, even if their lease was longer

**Found by.** A review of the known issues.

**How it showed.** A job had `--silence-limit 40`, or was in a long `--grace`. One host froze, and the front's host lost power. The rerun started after 35 s, beside a rank that could still wake.

**Cause.** Whoever waited worked out the term from the default settings, since it could not know the old job's.

**Fix.** The holder [writes the term into its file's name](../written-term.md), and the rerun reads it. It also gives up no sooner than that.

**Test.** `tests/launch/restarts/test_long_terms.py`.
