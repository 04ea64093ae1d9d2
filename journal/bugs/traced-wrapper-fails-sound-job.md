# Under `srun`, tracing a wrapper could hang, fail or slow a sound job

**Found by.** A tester who tried to break the fix of [all-ranks-vanish-with-0](all-ranks-vanish-with-0.md).

**How it showed.** Each of these ran at `1c29f27`. A wrapper that kept a time limit with `sigtimedwait` got `EINTR` and killed its program. A shell that read the output of `strace -f ./prog`
had not finished after 12 s, instead of 0.3 s, and neither had one that read 100,000 lines. One that stopped and continued its program with job control left it stopped, and the job failed. Starting 1,000 commands took three times as long.
If `sluice-keeper` had been killed, a failed job exited with 0.

**Cause.** The keeper stopped the wrapper at each system call from the start of the job. Linux interrupts some calls of a process that it begins to trace. Under `strace -f`, each stop made lines
for the wrapper to read, and so more stops. The agent relied on the keeper without looking whether it was still there.

**Fix.** In a sound job the wrapper is traced only while it sleeps in a wait for a child, a call that Linux resumes unseen. When it wakes it is let go before it runs, unless its rank has ended or the job has failed.
The keeper looks once a second whether it waits again, and does nothing while it is traced itself (`launch/hosted/exit_trap.h`). At a failure the agent sets its own trap, unless it sees that the keeper has the wrapper.

**Test.** `test_the_wrapper_of_a_sound_job_is_not_traced_while_it_works`, `test_nor_is_one_that_reads_what_our_tracer_prints` and `test_the_agent_holds_the_wrapper_if_the_keeper_has_been_killed`,
in `tests/launch/test_slurm_keeper.py`.

**Cost.** A wrapper that does not sleep in such a wait when all ranks are killed can again hide that, if it exits before any agent has heard. No debugger can attach to a wrapper while it is traced.
If the keeper alone is stopped, a wrapper that wakes waits for it, at most until `MPI_Finalize`.

**What failed on the way.** Nothing was built but this. Stopping the wrapper only at its exit would cost no time, but by then its code is fixed, and tracing would still interrupt its calls.
