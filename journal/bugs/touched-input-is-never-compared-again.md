# An input that was touched while the job ran was never compared again

**Found by.** An independent tester of [the comparison](../checkpoint-inputs.md), in its first version.

**How it showed.** The same bytes were copied over a model that the wrapper had read, or it was corrected. A rerun with another model then resumed.

**Cause.** Any change of a file's date made it an output.

**Fix.** A file whose bytes are the same stays an input, if it has up to 64 MiB. So does one that the job has read, which for a wrapper is seen by the
date of its last read, where the file system keeps that.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `nor_is_one_that_is_written_again_with_the_same_bytes`, `nor_is_one_that_only_a_wrapper_has_read`
and their neighbours.
