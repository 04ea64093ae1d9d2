# A rerun whose input had changed unseen resumed the old run's checkpoint

**Found by.** An independent tester of the checkpoints.

**How it showed.** `SHOT=1 sluice run ./migrate` failed after a commit. `SHOT=2 sluice run ./migrate` then resumed that checkpoint, said so in one
line, and exited with 0 and a wrong image. So did a rebuilt program, and an edited file that no argument named.

**Cause.** [The checkpoints](../checkpoints.md#which-job-is-this) know a job by its command, and these change no word of it. The library cannot know which inputs matter.

**Fix.** A launch resumes another launch's checkpoint only if the user has said so, by `SLUICE_CHECKPOINT_FRESH=0` or by naming the job. Otherwise the restore fails on all ranks,
names both cures, and deletes nothing. `choose()` enforces that. Restarts within a launch resume as before.

| Option | Why not |
|---|---|
| Compare the inherited variables | Every rerun has other ones: the scheduler's, ssh's, the site's modules'. A list of those to ignore is a guess about other people's clusters |
| Compare the files that arguments name | This was the first fix, and is now deleted. It sampled large files, and could not see a parameter file that no argument names |
| Start from nothing unless asked | A forgotten variable would throw 30 hours away. We had rejected "only on request" for that reason, and overlooked that a refusal loses nothing |
| Let a requeued Slurm job count as the same launch | A script that loops over `SHOT` begins again with the first shot, and would get the checkpoint of the one that was interrupted |

**A trap.** Under `--join` each machine drew its own number for the run. A spare that became machine 0, with no machine left that remembered a restore, would have taken the job's own
checkpoint for an earlier run's. The number now comes from the job's first plan.

**Test.** `a_rerun_that_has_not_asked_to_resume_is_refused_and_keeps_the_checkpoint`, `machines_that_have_joined_are_one_run` and `CheckpointChoice.OnlyTheUsersWordResumesAnEarlierRun`.

**Cost.** A job that is to be requeued needs one more line in its script.

**That fix was too weak.** The manual's own recipes gave that line, so a job that followed them was not protected at all, as a later review found. A name or `FRESH=0` now only consents.
[The programs, arguments and files are compared](../checkpoint-inputs.md) all the same. `tests/launch/checkpoints/test_inputs.py` tests that, and has the changed input files again.
Inherited variables, and files that no argument names, still cannot be seen.
