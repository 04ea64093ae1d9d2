# In an allocation, a report on the output could say 0 for a failed run

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** With `--report /dev/stdout`, a filter on machine 1 failed late. The run exited with 1, but the report said 0, and that machine's last line came after it.

**Cause.** Machine 0 printed the report as ordinary text when it ended itself.

**Fix.** It sends the report in a packet of its own. srun's parent corrects it and prints it last.

**Test.** `test_a_report_on_the_output_comes_last_and_knows_of_every_machine` in `tests/launch/under_slurm/test_slurm_allocation.py`.

**Cost.** A new kind of packet between `sluice run` and its copies.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. The report also arrived on `/dev/stderr`, and on the output of a job whose machines had all been stopped.
[Other descriptors](report-on-another-descriptor.md) did not work.
