# The rerun is refused if an output was written through a mapping, or closed by one rank

**Found by** an independent tester of [the fix that caused it](input-edited-before-the-first-commit.md). `960cbcf4` resumes both. That fix stays, since the old bug gave a wrong result and this one a refusal.

**How it shows.** An argument names a file that exists. The job maps it and closes the descriptor. Or its ranks read it and later write their parts, and one of them closes it. The unchanged rerun then fails, and names the `SLUICE_CHECKPOINT_RESUME` that resumes it.

**Cause.** `InputWatch::find_outputs` looks for mappings only among open files. And one close after a write passes for an editor's, so it refutes every later claim.

**Still open,** and no fix was tried. The first needs the mappings to be read for all files.

**Test.** Its folder in `tests/reproductions`.
