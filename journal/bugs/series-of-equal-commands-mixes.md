# Jobs of a series can mix if their commands are equal

**Found by.** The author of the fix of [next-job-refused-then-mixed](next-job-refused-then-mixed.md), from which it is left over.

**How it showed.** Machine 0 ran with `SHOT=7` in its environment, and machine 1, as if it were a job ahead, with `SHOT=8`. They formed one job, which
exited with 0. Working directories and input are not compared either.

**Cause.** Nothing that `sluice run` is told says which job is meant.

**Still open.** Two ideas were weighed, and each refuses healthy jobs without closing the hole.

- Variables cannot be compared, since every host has its own, such as `HOSTNAME`, `SSH_CONNECTION` and `CUDA_VISIBLE_DEVICES`. Nothing tells `SHOT` from those.
- A machine could remember that its last launch failed. But a launch that is repeated with a mended `PATH`, which must join, looks just like the next
  one of a series. And after `fetch-input && sluice run ...` has failed in its first half, nothing of ours has run that could remember it.

Where only the input differs, the two launches are the same in all that we can see. So the user has to say it, with `--job-name`.

**Test.** `test_launches_that_differ_only_in_a_variable_form_no_job` in `tests/launch/test_series.py`, which is expected to fail.

**Review.** Only read. The argument holds for variables and input. Working directories could be compared, but that would refuse each job whose machines have scratch folders of their own.
