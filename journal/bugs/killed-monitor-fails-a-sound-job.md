# A monitor that its wrapper kills fails a sound job

**Found by.** The developers, who had written it down as a limit.

**How it showed.** A wrapper starts a monitor in the background, runs the program, and ends the monitor with `kill -9`. Every rank exits with 0 and no output is lost,
but the job exits with 1. So it does if a harmless background command fails or outlasts `--linger`, and a monitor that dies of a scheduler's SIGTERM gives 143.

**Cause.** By [the launcher's rule](../launcher-plain-rules.md), a process that outlives its parent and fails may have been saving the job's output. Nothing tells a monitor from such a process.

**Still open.** The guesses that came before that rule let lost output pass for success, which is worse. SIGKILL cannot be forgiven as SIGTERM is: a parent is not told who sent it, and the kernel kills a filter in the same way when memory runs out. A fix would need the
wrapper to say which processes do not matter, since `Leftovers` in `test_filters.py` demands the rule for the others.

**Test.** Expected to fail: `test_a_wrapper_may_end_its_monitor_with_sigkill` in `tests/launch/output/test_harmless_helpers.py`.
