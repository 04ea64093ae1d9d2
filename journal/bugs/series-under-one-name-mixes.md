# Machines of different `--join` jobs can form one, if the jobs have the same command and the same name

**Found by.** An independent tester of the launcher.

**How it showed.** In one PBS job, machine 1 skipped shot 7. Its shot 8 joined machine 0's shot 7, and both exited with 0.

**Cause.** The scheduler's job id served as the name of every launch within it.

**Still open.** That case is fixed: a scheduler's job no longer serves as a name. One `--job-name` for a whole series still mixes, and [no rule can
tell that from a healthy start](series-of-equal-commands-mixes.md). A series within one step of Slurm [is now refused](series-in-one-step-mixes.md).

No fix is possible that lets sound jobs run. Let each machine run `for shot in 7 8; do fetch $shot > model && sluice run ...; done`. In one history, machine 1's first fetch fails after
a second, and its next takes another. In the other, its first fetch takes two seconds. In both, each machine starts its first `sluice run` at the same time, with the same words, variables, folder and parent, and
nothing of Sluice's has run before. Only the bytes of `model` differ, and a sound job's machines may each have their own part of a model. So whatever refuses the first history refuses the second.
Counting a step's launches gives 1 on each machine in both.

**Test.** In `tests/launch/join/test_series.py`, `test_a_schedulers_whole_job_does_not_serve_as_the_name` passes, and
`test_two_shots_under_one_name_form_no_job` is expected to fail.

**Cost.** `--join` needs `--job-name` under PBS and LSF, and wherever `sluice run` is not the task of a step.
