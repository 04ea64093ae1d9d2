# With `--join`, machines exited with 0 after another had lost output

**Found by.** A review of the wrong answers.

**How it showed.** Machine 1 wrote to a full disk and exited with 1. Machine 0 exited with 0, and so said its report.

**Cause.** The machines agreed on the exit code when the last rank had exited. Each learned of its own output only afterwards.

**Fix.** Without a front, a machine joins the last stage only once its ranks' pipes are closed, their text has been written and the file has been closed without an error,
and what the ranks left running has ended or outstayed `--linger`. A loss is known sooner, and ends that wait. The stage's record names a machine that has lost output, and all exit with 1.

**Options that were turned down.**

- *Telling only of errors that are known at the last rank's exit.* A short result is still in its pipe then.
- *Giving the last rank another exit code.* Under `--no-mpi` that is a job-fatal error, which kills the others' ranks.
- *A second round after the end.* The links are closed by then, and the wait for the output blocks the agent.

**Elsewhere.** A failed filter or upload that a rank has left running had the same fault, and takes the same path. So does `--library system`. A front gives one exit code for all.

**Test.** `tests/launch/output/test_lost_elsewhere.py`.

**Cost.** Every machine waits for the slowest reader and the last leftover of any. A machine that is lost during that wait fails the attempt, though the ranks have finished.
