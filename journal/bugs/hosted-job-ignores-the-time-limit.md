# Under another launcher, `SLUICE_TIME_LIMIT` did nothing

**Found by.** An independent tester of the operator's tools. `bed7af62` has it too.

**How it showed.** With a limit of 2 s, a job of 8 s ran to its end without a word.

**Cause.** Only the supervisor of `sluice run` kept the limit.

**Fix.** The agent sends its ranks SIGTERM at the limit, and fails the job after the grace, or at once if that signal would kill a rank. Ranks that finalize in time exit with 124, by the way that gives them 75 after a shutdown.

**Test.** The two tests of the time limit in `tests/launch/hosted.py`.

**Cost.** A job that has that variable set by mistake now ends. The limit covers only the time between `MPI_Init` and `MPI_Finalize`, since there is no agent outside it.
