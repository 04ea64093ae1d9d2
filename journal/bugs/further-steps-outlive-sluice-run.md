# In an allocation, the srun of a further step could outlive `sluice run`

**Found by.** A tester who tried to break the fix of [lent-input-waits-for-the-reader](lent-input-waits-for-the-reader.md).

**How it showed.** On a loaded host, `test_it_may_also_if_there_is_much_output` failed once because an srun was left behind. The job's input, output and exit code were right.

**Cause.** At the end `sluice run` told the sruns of its further steps to end, and did not wait for them.

**Fix.** It waits for them once the output and the report are written, for at most 5 s, or 1 s after an interrupt.

**Test.** `test_a_further_step_does_not_outlive_sluice_run` in `tests/launch/under_slurm/test_slurm_input.py`.

**Cost.** A job that had such a step ends later by the time that Slurm takes to remove it.

**What failed on the way.** Nothing.

**Review.** The reproduction and all of `launch.slurm_input` pass on a heavily loaded host. The wait itself was only read: it has one deadline for all steps, and comes after the exit code is settled.
