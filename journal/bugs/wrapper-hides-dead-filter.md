# Under another launcher, a wrapper hid that its program's output was lost

**Found by.** A tester who tried to break the fix of [dead-filter-kills-program-elsewhere](dead-filter-kills-program-elsewhere.md).

**How it showed.** A program with a handler for SIGUSR1 printed its result into a filter that had ended, as in `./prog | true` or `./prog > >(:); true`. MPICH's `mpiexec` exited with 0. Before that fix it
exited with 1, because SIGPIPE killed the program and the agent aborted the job.

**Cause.** The program now reached `MPI_Finalize`, and only its exit code told of the loss. A wrapper hides that.

**Fix.** In `MPI_Finalize` the rank tells its agent. That call still succeeds, so that the program can save its results after it. The agent then sees the loss through as it does
[a failure behind a wrapper](hosted-abort-behind-a-pipe-exits-0.md), with the code of SIGPIPE.

**Test.** `test_a_wrapper_cannot_hide_that_a_program_has_printed_to_a_dead_filter` in `tests/launch/hosted.py`, under all four launchers.

**Cost.** Such a job may last for the grace after `MPI_Finalize`, and what still runs then is killed. Its report says 0, as after any exit code that follows `MPI_Finalize`.

**Review.** Under MPICH's `mpiexec`, a program with handlers ran behind `cat | gzip`, `tee`, and a `head` to which it printed nothing more. All exited with 0 at once. With a second line into `head` the code
was 141, after the grace if the wrapper slept on. Other launchers were tried only through the test.
