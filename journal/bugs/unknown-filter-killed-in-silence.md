# A signal kills the filter of a step that does not use MPI, and the job exits with 0

**Found by.** A tester who tried to break the fix of [late-interrupt-hides-lost-filter](late-interrupt-hides-lost-filter.md).

**How it showed.** In `./migrate; exec ./summarise > >(gzip > out.gz)`, the second program used no MPI and handled SIGTERM and SIGUSR1. It had printed its
result when one of those went to every process. The file was left without the result, and `sluice run` exited with 0. So it did after SIGUSR1 in a job with no MPI
program at all. Each case showed in three runs of three, and at `1c29f27` too. Without the signal the file was whole. With an MPI program
in front of the filter, the exit code was 128 plus the signal.

**Cause.** The launcher notes filters when the job's MPI programs have started, and again when the ranks have exited. Our library watches only the streams of
its own process. So nobody knows of a filter that begins after the first moment, or in a job that never reaches it, and dies before the second.

**Still open.** No fix was tried. A look at the filters when the signal comes would be too late, since it kills them at the same moment.
See also [filter-fails-unnoticed](filter-fails-unnoticed.md).

**Test.** `test_a_signal_that_kills_the_filter_of_a_step_without_mpi_is_no_success` in `tests/launch/test_filters.py`, which is expected to fail.
