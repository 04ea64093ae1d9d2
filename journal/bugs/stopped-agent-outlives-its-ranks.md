# Under another launcher, a stopped agent is left behind if its ranks are killed first

**Found by.** A tester who tried to break the fix of [ranks-leave-before-their-agent-is-given-up](ranks-leave-before-their-agent-is-given-up.md).

**How it showed.** Under `srun --kill-on-bad-exit`, an agent was stopped for good, and 3 s later a rank of another machine was killed. `srun` ended only after 67 s, with 143, and the stopped agent stayed.
With two agents that were stopped 14 s apart, it ended after 81 s. Before that fix the two cases took 67 and 72 s.
One stopped agent alone held up no launcher. But with three ranks on each machine, Open MPI's `mpirun` left it behind in 5 runs of 9, and before that fix in none of 9.

**Cause.** Only its own ranks kill a stopped agent, once they have given it up. If the launcher kills them sooner, nobody does. Since that fix they give it up 0.75 s after the other machines' ranks have their error, and `mpirun` can be quicker than that.
The Slurm of the tests tracks processes by their group; one that uses cgroups was not tried.

**Still open.** The job fails, and its line is printed. At a8a9447f, under ASan and at a load of about 140, `test_the_cause_is_told_though_the_deputy_is_lost_too` failed once with one of its two stopped agents left behind.
We take that for this bug: two machines' ranks give up a tick apart, and `mpiexec` kills the later one. That test is unchanged.

A rank could kill its agent when those 0.75 s begin. We did not build that, because the death would disturb three things: the wording of the cause, the sign of life that a runnable agent gives, and the call to the deputy.

**Test.** `test_a_stopped_agent_ends_though_the_launcher_has_killed_its_ranks` in `tests/launch/under_slurm/test_slurm_lost_agent.py` is expected to fail.
