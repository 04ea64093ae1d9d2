# A start of over 20 s fails if Slurm's controller is away just then

**Found by.** An independent tester of [the fix for the first such question](look-at-steps-blocks-the-front.md). **Caused by a fix,** since `bed7af62` passes; which one was not traced.

**How it shows.** A slow prolog has the keepers call after 21 s, and `slurmctld` is away from second 18 to 35. They all give up on the front, and the sound job exits with 1.

**Cause.** A front that has had no call for 20 s asks Slurm for its nodes and earlier steps, and answers nobody until that returns (`SrunStarter::recount_nodes`).

**Still open.** No fix was built. A plain time limit would read as "no earlier step", and could let the job start beside living ranks. The question has to run beside the front's loop.

**Test.** Expected to fail: `test_nor_does_a_start_of_over_20_s` in `tests/launch/under_slurm/test_slurm_orphaned_step.py`.
