# After `exec sluice run`, the orphans of the script's own helpers are taken for the job's

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** A script started a helper and ended with `exec sluice run`. The helper began a copy in the background, and exited. At the job's end the copy was killed without a word, as it is at `1c29f27`.
When such an orphan printed to a pipe, the run waited 10 s for it and exited with 1, which is new.

**Cause.** `sluice run` adopts every orphan below it, and spares only the children that it had at its start (`launch/process/descendants.h`). Linux does not tell whose child an orphan was.

**Still open.** Nothing was built. Two ways to tell a stranger were rejected, because each would lose a rank's output in silence: by its lack of the ranks' variables, which a filter behind `env -i` lacks too, and by its
printing to our own output, which a rank's child can do through an inherited descriptor. A sound way is left to try. A `sluice run` that has children at its start could run the job in a further process, which alone adopts orphans.
It would then have to pass on every signal, stop and death in both directions.

**Test.** `test_what_the_scripts_own_helper_leaves_behind_is_not_the_jobs` in `tests/launch/output/test_filters.py` is expected to fail.

**Cost.** None.

**What failed on the way.** Nothing was built.

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and the tests named here.
