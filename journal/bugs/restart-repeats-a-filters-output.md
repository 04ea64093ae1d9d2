# After a restart, a filter's output had its first results twice

**Found by.** An independent tester of restarts.

**How it showed.** `sluice run --restarts 1 ./filter < in > out` lost a rank halfway. 1,000 records gave 1,500 lines, and the exit code was 0.

**Cause.** The next attempt got the whole input again, while the output went on.

**Fix.** Such a job exits with 1, and a line says why and what to do. For a while the repeat was dropped instead, which [lost the results of programs that resume](restart-drops-a-resumed-result.md).

The first fix made no restart once input had been read and output written. That is never wrong, but it took the restarts from `./sim < deck > log`,
and was undone. Cutting the file back would lose the results of a program that resumes. [Output that differs from run to
run](restart-repeats-output-that-differs.md) is still repeated.

**Test.** `test_a_filter_that_repeats_its_results_is_no_success_wherever_it_was_cut_short`, the three after it, and `test_a_filter_that_repeats_its_results_on_another_host_is_no_success`,
in `tests/launch/restarts/test_repeated_input.py`.

**Cost.** A filter gains from restarts only if it opens its output itself.

**Since then.** The comparison of attempts and its tests are gone: [the output must be a log](restart-repeats-output-that-differs.md).
