# Under srun, an agent outstayed a start that had been refused

**Found by.** A tester who tried bad paths for the report under srun. `1c29f27` has it too.

**How it showed.** Slurm tracked processes with `proctrack/linuxproc`, and machine 0 refused its options at once. srun ended only 32 s later, and machine 1's agent was still there half a minute after that.

**Cause.** That way of tracking loses the agent. An agent leaves when a rank that it has seen ends, but these were killed before its first look. So it waited for the others, for up to 30 minutes.

**Fix.** The end of the socket to its first rank counts as having seen that rank. The agent leaves 10 s later, unless the rank's wrapper lives on.

**Test.** `test_an_agent_outside_slurms_reach_leaves_if_it_has_never_seen_its_rank` in `tests/launch/under_slurm/test_slurm_start.py`.

**Cost.** Such an agent adds a line of its own, which names that rank, after the one with the cause.

**Review.** The change was read for a socket that closes in a sound start, and none was found. Under srun, a job of three machines whose programs were daemons, one of them 14 s late, ran to its end. Its test was run; `proctrack/linuxproc` was not tried.
