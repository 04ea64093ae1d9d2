# With `--join --restarts`, a rerun did not wait for the ranks of a killed `sluice run`

**Found by.** An independent tester of restarts, in three seeded jobs.

**How it showed.** `sluice run` was killed on every host, and the line was given again. The old ranks overwrote the new job's files within their grace, and that job exited with 0.

**Cause.** The sweeper puts up [the sign](killed-fronts-job-runs-on-beside-the-next.md) only once all of Sluice's other processes are gone. With restarts the agent is a process of its own, and lives on with the ranks.

**Fix.** An agent that loses its keeper puts up the sign itself. That also covers a keeper that is killed along with its front.

**Test.** `test_sluice_run_is_killed_and_its_agent_lives_on` in `tests/launch/restarts/test_reruns.py`.

**Cost.** None.
