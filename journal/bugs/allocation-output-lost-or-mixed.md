# In a Slurm allocation, output was lost in silence or mixed

**How it showed.** With standard output on a full disk the job exited with 0. Lines of 5,000 bytes from different nodes
were cut and mixed.

**Cause.** srun did the writing. It ignores write errors, and passes output on in pieces of 1 KiB.

**Fix.** srun's output passes through its parent. With `--label`, srun says which node a piece is from, but ends every
piece with a newline. So the nodes wrap their text in packets (`launch/output/srun_packets.h`), which the parent unwraps
and writes whole. A last packet from each node shows that srun has dropped nothing.

**Test.** `tests/launch/test_slurm_allocation.py`: a full disk, long lines, random bytes and a prompt.

**Cost.** Output is copied once more, and grows by a byte for each line on its way through srun. srun still drops what
is unread a minute after the job's end, but that now gives exit code 1.
