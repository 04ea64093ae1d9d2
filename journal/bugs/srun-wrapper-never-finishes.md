# Under `srun`, a failed job's wrapper never ran its last commands

**Found by.** A tester who tried to break the fix of [hosted-abort-behind-a-pipe-exits-0](hosted-abort-behind-a-pipe-exits-0.md).

**How it showed.** Each machine had one task, `./prog; code=$?; save; exit $code`. After `MPI_Abort(7)` nothing was saved, and `srun` exited with 137
after 21 s. Before that fix it saved, and exited with 7 at once.

**Cause.** To keep Slurm listening, the agent stopped a wrapper before it could know whether that would hide the failure.

**Fix.** The agent traces the wrapper, and holds it only at a call of `exit` with 0 (`launch/hosted/exit_trap.h`).

**Test.** `test_a_wrapper_runs_its_last_commands_after_a_failure` in `tests/launch/hosted.py`, under all four launchers.

**Cost.** The wrapper's own system calls are slower after a failure, but not its children's. Where tracing is forbidden, as by Yama's
`ptrace_scope` of 1, or if the wrapper has several threads, it is stopped as before.

**Review.** The reproduction passes. Ten wrappers in `sh`, `bash`, Python and Perl ran under `srun`, on one and two nodes with PMI-2 and on two with PMIx. They used an exit
trap, `exec`, `timeout`, `exit 256`, an alarm, and signals that stop or kill the wrapper itself. Each ran its last command, and each job failed with one
line. A healthy job was left alone. Not tried: a user other than root, or a system that forbids tracing.
