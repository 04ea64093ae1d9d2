# The sign for reruns stayed up for the whole grace after the job had finished

**Found by.** The suite. [Stretching that sign after SIGTERM](grace-outlasts-the-sign-for-reruns.md) caused it.

**How it showed.** A front with `--restarts 1 --grace 600` got SIGTERM, and was then killed. The ranks finished, but its sweeper stayed, and would have held back a rerun for ten minutes.

**Cause.** The sweeper has no line to the keepers, so it waited for the longest that their ranks could last.

**Fix.** A keeper that has lost its front, and knows that all ranks have ended, marks the job's files in the sign's folder. The sweeper leaves when it sees that.
The mark is a bit of the file's mode, since a file of its own would stay behind if the sweeper were dead too.

**Test.** `test_a_front_that_dies_after_sigterm_leaves_the_ranks_their_grace_and_the_report` in `tests/launch/hosts/test_ssh.py`, unchanged.

**Cost.** None. The sweeper still waits for the whole grace if the job fails, or if it shares no working directory with the hosts.
