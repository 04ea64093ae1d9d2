# With a host that is named twice, the report named the wrong ranks

**Found by.** An independent tester of the operator's tools. Making such a host one machine, in f6049d1f, caused it.

**How it showed.** With `--hosts a,b,a,b`, rank 2 overflowed and the report named rank 1.

**Cause.** Ranks are numbered by machine inside. `sluice status` translated those numbers, and the final report did not.

**Fix.** `report_on` gives every report the job's placement.

**Test.** `test_the_report_names_the_ranks_of_a_host_that_is_named_again` in `tests/launch/hosts/test_placement.py`.

**Cost.** None.
