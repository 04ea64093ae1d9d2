# The shared folder that one user's job made locked out all others

**Found by.** An independent tester of the checkpoints.

**How it showed.** A second user's restore could not make its folder in it.

**Cause.** The library made the folder that the setting names with mode 700, like the job's own below it.

**Fix.** It gets the mode of the folder above it. The job's own folder stays private.

**Test.** `tests/launch/checkpoints/test_deletion.py`, `a_folder_that_one_user_makes_is_as_open_as_the_one_above`.
