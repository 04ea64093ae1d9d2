# A rank's output filter was killed at the end of a good job

**How it showed.** `./prog > >(gzip > out.gz)` and `exec > >(tee log)` lost their last lines, and the job exited with 0.

**Cause.** Once the ranks had exited, the launcher killed all that they had left behind, after a success too.

**Fix.** `launch/process/filters.h`. The launcher first waits for every descendant that has a pipe as a standard stream.
Waiting for the ranks' own pipes to close would miss a filter below a wrapper that has sent its streams to a file. Time
in which a filter computes, or our reader is slow, is not counted. After 10 s of other time, or a longer `--grace`, the
filter is killed, a line names it, and the exit code is 1.

**Test.** `tests/launch/output/test_filters.py`.

**Cost.** A job whose wrapper leaves a monitor running on the rank's output or error now ends 10 s later, and with 1
where it ended with 0. We cannot tell such a monitor from a slow filter. One that never stops computing is waited for
until a signal comes, as under MPICH, and a line names it after 20 s.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Work in the background
[was still killed in silence](fifo-filter-killed-at-success.md), and [SIGTERM gave a filter no
grace](sigterm-kills-filter-at-once.md).
