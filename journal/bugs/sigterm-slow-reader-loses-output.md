# With `--local-nodes`, SIGTERM and a slow reader failed a job that had finished

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** The ranks saved their work and exited with 0 within the grace, while the reader of the output paused for 16 s. `sluice
run` exited with 143, and over half of the lines were lost.

**Cause.** Agent 0 was still waiting to write its notice of the SIGTERM. The launcher took any agent that outstayed the grace for one whose
ranks had not finished.

**Fix.** When every agent has ended its job and none has failed, the launcher waits for them as it does for the output. A second signal ends
that wait.

**Test.** `test_a_slow_reader_does_not_fail_local_nodes_that_have_finished_after_sigterm` and `test_a_second_signal_ends_that_wait` in
`tests/launch/output/test_own_lines.py`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** The reproduction and the tests pass. Every line arrived behind a reader that stalled for 14 s, also when SIGUSR1 came during the wait. An
agent that was stopped during the wait failed the job, and did not hang it.
