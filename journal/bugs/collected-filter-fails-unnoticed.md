# The job exits with 0 although a filter has failed, if the wrapper collects it with a bare `wait`

**Found by.** An independent tester of the launcher.

**How it showed.** `gzip < pipe > /dev/full & ./program > pipe; wait` lost all output.

**Cause.** The shell is the filter's parent, takes its status and drops it.

**Still open.** [An earlier attempt](filter-fails-unnoticed.md) watched filters by pidfd. It worked only from Linux 6.15 on, missed short filters, and
failed wrappers that had dealt with the error themselves, which look the same from outside. It was removed.

No fix is possible from outside the shell. With `wait $! || true` in place of `wait`, the wrapper has chosen to do without its log, and its job is sound. Under `strace -e trace=process`, `sh` starts and collects the same children
with the same statuses in both, and exits with 0. So even tracing every process would fail both or neither, and `test_but_a_wrapper_may_deal_with_its_filters_itself` demands that the second succeeds.

**Test.** `test_a_failed_filter_that_the_wrapper_collects_is_no_success` in `tests/launch/output/test_unseen_processes.py` is expected to fail.
