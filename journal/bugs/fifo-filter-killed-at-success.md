# A filter on a named pipe was killed at the end of a good job

**Found by.** A tester of the operator's tools.

**How it showed.** With `xz -9c pipe > out.xz & ./prog > pipe`, 167,649 of 600,000 lines arrived, and the job exited with 0.
A wrapper's `xz result &` was killed in the same way.

**Cause.** Only a process with a pipe for a standard stream was waited for.

**Fix.** A process also counts as a filter if it reads a named pipe, or has a socket for a standard stream. Any other is
waited for while it is at work, for up to 10 s or the grace, and is then killed with a line and exit code 1.

**Still open** for work that sleeps, as while it waits for the network. It is killed in silence and the exit code is 0, because nothing tells it from a monitor.
A line or an error for every sleeper would hit each healthy job that leaves a monitor behind.

**Test.** `test_so_does_one_that_reads_a_named_pipe_or_a_socket` and
`test_work_in_the_background_is_waited_for_and_is_never_cut_short_in_silence` in `tests/launch/output/test_filters.py`.
`test_work_that_waits_for_the_network_is_not_cut_short_in_silence` in `tests/launch/signals/test_misjudged.py` is expected to fail.

**Cost.** A helper that never sleeps, and that no wrapper stops, now delays the end and makes the exit code 1. One that
sleeps delays it by 40 ms.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. The fix had [failed
healthy jobs with many monitors, or with an inherited pipe](monitors-fail-healthy-job.md).

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and the tests named here.
