# A rerun whose copies systemd had removed started from nothing without a word

**Found by.** An independent tester of the checkpoints.

**How it showed.** logind empties a user's part of `/dev/shm` at the last logout. The rerun with `FRESH=0` then said nothing.

**Cause.** A start from nothing was told only if the library knew a reason.

**Fix.** A job that was asked to resume always says where it has looked in vain. The manual names `loginctl enable-linger`. Sluice cannot stop the
removal.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `a_job_that_was_asked_to_resume_says_that_it_has_found_nothing`.
