# A commit accepted a link into the machine's own memory

**Found by.** An independent tester of the changes to the commit.

**How it showed.** On the spare the link led nowhere.

**Cause.** [The check of links](link-in-a-checkpoint-dangles-on-a-spare.md) knew only the job's folder.

**Fix.** A link into `/dev/shm` or `SLUICE_CHECKPOINT_LOCAL` is refused too. Any other path is taken to be the same on all machines, as the program's input is.

**Test.** `test_links_hold_in_another_folder_or_are_refused` in `tests/launch/checkpoints/test_commits.py`.
