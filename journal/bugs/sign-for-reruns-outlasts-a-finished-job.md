# The sign for reruns stayed up for the whole grace after the job had finished

**Found by.** The suite. [Stretching that sign after SIGTERM](grace-outlasts-the-sign-for-reruns.md) caused it.

**How it showed.** A front with `--restarts 1 --grace 600` got SIGTERM, and was then killed. The ranks finished, but its sweeper stayed, and would have held back a rerun for ten minutes.

**Cause.** The sweeper has no line to the keepers, so it waited for the longest that their ranks could last.

**Fix.** Each keeper that has lost its front sets a byte of its own in the sweeper's file once it has no process left, whatever the outcome. The sweeper leaves when every keeper with an open lease has done so.
Files of their own would stay behind if the sweeper were dead too. A byte that gets lost only means a longer wait.

**What failed on the way.** At first any keeper whose ranks had finished spoke for all. That missed failed jobs and those without MPI, and [was wrong](finished-host-takes-the-sign-down-too-early.md).

**Test.** `test_a_front_that_dies_after_sigterm_leaves_the_ranks_their_grace_and_the_report` in `tests/launch/hosts/test_ssh.py`, and
`test_nothing_is_held_back_once_the_ranks_of_a_killed_front_have_failed` in `tests/launch/restarts/test_reruns.py`.

**Cost.** None. The sweeper still waits for the whole grace if it shares no working directory with the hosts, and then holds back only jobs on its own.
