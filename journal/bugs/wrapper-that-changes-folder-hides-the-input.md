# If a wrapper changed its folder, the files that its command named were not compared

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its first version.

**How it showed.** A named job resumed after its model had been replaced, and exited with 0.

**Cause.** The launcher's words were looked up in the rank's folder.

**Fix.** The launcher sends its folder with them.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `other_contents_are_refused_with_or_without_a_name`.
