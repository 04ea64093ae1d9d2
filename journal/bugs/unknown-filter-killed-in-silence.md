# A signal kills the filter of a step that does not use MPI, and the job exits with 0

**Found by.** A tester who tried to break the fix of [late-interrupt-hides-lost-filter](late-interrupt-hides-lost-filter.md).

**How it showed.** In `./migrate; exec ./summarise > >(gzip > out.gz)`, the second program used no MPI and handled SIGTERM and SIGUSR1. It had printed its
result when one of those went to every process. The file was left without the result, and `sluice run` exited with 0. So it did after SIGUSR1 in a job with no MPI
program at all. Each case showed in three runs of three, and at `1c29f27` too. Without the signal the file was whole. With an MPI program
in front of the filter, the exit code was 128 plus the signal.

**Cause.** The launcher noted filters when the job's MPI programs had started, and again when the ranks had exited. Our library watches only the streams of
its own process. So nobody knew of a filter that began after the first moment, or in a job that never reached it, and died before the second.

**Fix.** The launcher looks for filters whenever no MPI program runs (`launch/node/filter_watch.h`). A shell may collect its filter itself, so for a second after a signal the launcher
also looks whether a rank's standard output or error has lost its reader. A step that exits at once, below a shell that has collected the filter and hides its end,
[can still be missed](filter-fails-unnoticed.md).

**Test.** `test_a_signal_that_kills_the_filter_of_a_step_without_mpi_is_no_success` and the one after it, in `tests/launch/output/test_filters.py`.

**Cost.** That of the looks, which is in [filter-fails-unnoticed](filter-fails-unnoticed.md).

**Review.** The test passed 12 runs of 12 on a busy host in its first form, in which the step lives for only 0.3 s after the signal. Nothing else was tried.
