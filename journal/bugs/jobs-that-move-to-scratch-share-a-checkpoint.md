# Jobs from different folders were one job if their ranks moved to one scratch folder

**Found by.** An independent tester of the operator's tools.

**How it showed.** With `FRESH=0`, the second resumed the first one's files, and exited with 0 and a wrong result.

**Cause.** Only rank 0's working directory at its first call counted.

**Fix.** The launcher's directory counts too, and the one in which the program was loaded.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `jobs_from_different_folders_stay_apart_in_one_scratch_folder`.
