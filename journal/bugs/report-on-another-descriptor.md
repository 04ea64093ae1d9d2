# A report on a descriptor was lost under another launcher, and refused late in an allocation

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** Under srun, `SLUICE_REPORT=/dev/fd/4` gave exit code 0 and no report. With `/dev/fd/3` the job failed without a cause. In an allocation, `--report >(jq .)` was refused, and the run ended only 60 s later, as it did for any path that machine 0 cannot write.

**Cause.** The number was looked up in machine 0's agent. Under another launcher it named one of the agent's own descriptors, and the report was written into that. In an allocation it named none, and the other machines waited for machine 0 to join.

**Fix.** Under another launcher, any descriptor but standard output and error is refused. In an allocation the report for any descriptor travels to srun's parent, which checks that descriptor before it starts the job. If a machine
leaves before any has joined, the parent ends the others after 3 s.

**Test.** `test_a_report_is_not_written_to_a_descriptor_of_the_agents` in `tests/launch/hosted.py`. `test_a_report_goes_to_any_descriptor_of_the_users` and the test after it in `test_slurm_allocation.py`.

**Cost.** None.

**Review.** In an allocation the report arrived through `>(grep)`, `/proc/self/fd/7` and a link to a descriptor, and on descriptor 3 after an abort. Closed descriptors were refused, and `/dev/full` and a reader that had left gave exit code 1 and a line.
The refusal under other launchers was only read, and its test run.
