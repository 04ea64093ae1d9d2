# The rerun is refused if an output was written through a mapping, or closed by one rank

**Found by** an independent tester of [the fix that caused it](input-edited-before-the-first-commit.md). `960cbcf4` resumes both. That fix stays, since the old bug gave a wrong result and this one a refusal.

**How it shows.** An argument names a file that exists. The job maps it and closes the descriptor. Or its ranks read it and later write their parts, and one of them closes it. The unchanged rerun then fails, and names the `SLUICE_CHECKPOINT_RESUME` that resumes it.

**Cause.** `InputWatch::find_outputs` looked for mappings only among open files. And one close after a write passes for an editor's, so it refutes every later claim.

**The first is fixed:** a file that a rank has mapped for writing is a suspect, open or not. **The second is still open,** and no fix was tried.

**Test.** `and_after_its_writes_through_a_mapping_whose_descriptor_is_closed` in `test_inputs.py`, and its folder in `tests/reproductions` for the second.
