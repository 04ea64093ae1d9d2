# With `--library system`, ranks had no `SLUICE_RANK`

**Found by.** An independent tester of the operator's tools. `bed7af62` has it too.

**How it showed.** A wrapper's `out.$SLUICE_RANK` was one file for all ranks.

**Cause.** Sluice's agent set that variable, and such a job has a PMI server in its place.

**Fix.** That sets it too. A program that loads our library all the same still goes by `PMI_FD` first.

**Test.** `test_each_rank_has_its_number_in_sluice_rank` in `tests/launch/options/test_system_library.py`.

**Cost.** None.
