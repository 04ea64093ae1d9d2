# In an allocation, a machine that froze after the ranks had finished held it for ever

**Found by.** The author of the fix of [allocation-hangs-on-frozen-machine](allocation-hangs-on-frozen-machine.md), from which it was left over.

**How it showed.** Machine 0 was stopped while it waited to write the report. The others left with 0, and `sluice run` never ended.

**Cause.** srun's parent listened for silence only after a machine had failed.

**Fix.** It does so once any machine has left, which none does before the job is over. The exit code is 1, with a line and in the report, since the
silent machine may have held output. It is 0 if every machine had said that its output was complete; no test covers that case.

**Test.** `test_nor_does_one_that_freezes_when_the_ranks_have_finished` and `test_a_machine_that_is_still_at_work_after_a_success_is_waited_for` in
`tests/launch/under_slurm/test_slurm_frozen.py`.

**Cost.** A machine that still waits for a filter or a report is killed if it is suspended, or cut off from srun, for `--silence-limit` and `--grace`
together.

**What failed on the way.** Nothing.

**Review.** The tests pass, and so does the earlier fix's reproduction. Beyond that the change was only read.
