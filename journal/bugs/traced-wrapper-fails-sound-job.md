# Under `srun`, tracing a wrapper could hang, fail or slow a sound job

**Found by.** A tester who tried to break the fix of [all-ranks-vanish-with-0](all-ranks-vanish-with-0.md), and another who tried to break the first fix of this bug.

**How it showed.** Each of these ran at `1c29f27`. A wrapper that kept a time limit with `sigtimedwait` got `EINTR` and killed its program. A shell that read the output of `strace -f ./prog`
had not finished after 12 s, instead of 0.3 s, and neither had one that read 100,000 lines. One that stopped and continued its program with job control left it stopped, and the job failed. Starting 1,000 commands took three times as long.

Once the wrapper was traced only while it waited for a child, three jobs still broke. A wrapper whose helper paused the program and all that it had started hung, in 2 of 3 runs. One whose helper paused the program's
process group hung until the job was failed, in 2 of 3. One that ignored SIGUSR1 and SIGUSR2, and kept a time limit in a second thread, got `EINTR` there when both signals came, and killed its program, in 2 of 3. At `1c29f27` they passed beside these runs, on the same loaded host.

**Cause.** A process named `sluice-keeper` traced one wrapper while the job was sound. A traced process cannot go on while its tracer is stopped, and the keeper was among the processes that the program had started.
Linux interrupts some calls of a process that it begins to trace. It also queues the signals that a traced process ignores, and may wake any of its threads for them. Under `strace -f`, each stop made lines for the wrapper to read, and so more stops.

**Fix.** The keeper is gone. A wrapper is traced only once its job has failed (`launch/hosted/exit_trap.h`).

**Test.** `test_nor_while_it_waits_for_its_program` and `test_a_wrapper_may_pause_all_that_its_program_has_started`, in `tests/launch/under_slurm/test_slurm_wrappers.py`, failed with the keeper's second version.
`test_the_wrapper_of_a_sound_job_is_not_traced_while_it_works` and `test_nor_is_one_that_reads_what_our_tracer_prints` are for its first.

**Cost.** What the keeper cured is [open again](all-ranks-vanish-with-0.md), as at `1c29f27`: `srun` can exit with 0 if wrappers hide the codes, and all ranks or all agents are killed at once.

**What failed on the way.** The first fix traced the wrapper only while it slept in a wait for a child. A session of its own for the keeper, and leaving wrappers with threads alone, should have cured two of the three jobs above, but not the first.
Stopping the wrapper only at its exit would cost no time, but by then its code is fixed.

**Review.** Of the first fix, and not of the removal. Wrappers in bash, dash, Perl and Python each got eight checkpoint signals, half of them right after a stop and a continue, and lost none. An `exec` from a second thread did no harm.
Nine wrappers that went back and forth between `waitpid` and `sigtimedwait` for 40 s got no `EINTR`. The three jobs above broke.

**Review of the removal.** It was read, and its suite was run; no new wrapper was tried. Nothing of the keeper is left in the code, and a wrapper is seized only after a failure or a lost filter.
