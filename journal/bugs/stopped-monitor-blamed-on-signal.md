# A monitor that its wrapper had stopped was blamed on an earlier signal

**Found by.** A tester who tried to break the fix of [killed-filter-exits-0](killed-filter-exits-0.md).

**How it showed.** `monitor & ./prog; kill $!` got SIGUSR1 or SIGTERM, sent to `sluice run` alone, and wrote its checkpoint. The
monitor took a moment to leave, because of a `trap` or of 300 MB to free. The job then exited with 138 or 143 and said that the
signal had killed a filter. At `1c29f27` it exited with 0.

**Cause.** Every process that the launcher waited for at the end counted as lost if it died of SIGTERM, and the job had had a
signal at any time. But this SIGTERM was the wrapper's.

**Fix.** Such a process counts only if a signal comes during that wait. The filters that a program had at the job's start count as
before.

**Still open** if `sluice run` gets SIGTERM while the stopped monitor leaves. The exit code is then 143. A SIGUSR1 at that moment does no harm.

**Test.** `test_nor_is_one_that_its_wrapper_stops_after_a_signal` in `tests/launch/signals/test_wrapped_signals.py`.
`test_nor_is_a_monitor_that_was_leaving_already` in `tests/launch/signals/test_misjudged.py` is expected to fail.

**Cost.** The launcher does not notice a filter that was started after `MPI_Init`, got a signal before the ranks had ended, and dies
of it only afterwards.

**Review.** The reproduction and the tests pass, with [the later change](late-interrupt-hides-lost-filter.md) to the same code. Each variant got SIGUSR1 on one node and SIGTERM on two.
Monitors that took 2 s to leave, freed 200 MB, read a pipe, ran beside a pipeline or were stopped by an exit trap all gave 0. A signal to every process
still gave 138 or 143 when it killed a filter or a wrapper, also during the wait at the end. Nothing was found.

**Since `bd9037a`.** [A rule](../launcher-plain-rules.md) has replaced the guess, and the tests named here.
