# In a Slurm allocation, output was lost in silence or mixed

**How it showed.** With standard output on a full disk the job exited with 0. Lines of 5,000 bytes from different nodes
were cut and mixed.

**Cause.** srun did the writing. It ignores write errors, and passes output on in pieces of 1 KiB.

**Fix.** srun's output passes through its parent. With `--label`, srun says which node a piece is from, but ends every
piece with a newline. So the nodes wrap their text in packets (`launch/output/srun_packets.h`), which the parent unwraps
and writes whole. A last packet from each node shows that srun has dropped nothing.

**Test.** `tests/launch/under_slurm/test_slurm_allocation.py`: a full disk, long lines, random bytes, a prompt and a stalled reader.

**Cost.** Output is copied once more, and grows by a byte for each line on its way through srun. A slow reader costs one
more Slurm step, and at the job's end as much memory as Slurm's buffers and sockets held. If Slurm refuses that step,
output can still be dropped, and the exit code is 1.

**What failed on the way.** A reader that paused for 75 s got 34,179 of 900,000 lines, because srun gives up its output
a minute after the last task has exited. Now, once the reader has held srun up for 5 s, a second step waits for the
tasks to exit, and the parent then reads all the rest at once.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. On a Slurm of three
nodes, a reader that left early was reported, and six variables of srun's changed nothing in the ranks' output. A [closed
output](closed-output-exits-0.md) went unnoticed, and so did [a report in the output's
file](allocation-report-misses-other-machines.md). The pause of over a minute was not repeated.
