# In an allocation, a signal was dropped if its step failed once

**Found by.** A tester of the operator's tools, on the running system. It came with the step that passes signals on.

**How it showed.** With `SLURM_DEBUG` set, or with Slurm's controller away for 15 s, SIGUSR1 reached no rank, and the job exited with 0 and no checkpoint.

**Cause.** The step was tried once, and its status ignored. It was also started with `--quiet`, which srun refuses beside that variable.

**Fix.** Each node confirms its signal, and the others get theirs again, in order, until the job ends. The user is told once. No step is started with `--quiet`.

**Still open** if Slurm allows no further step at all. Its own way, `scancel --signal`, reaches every process, and so kills wrappers and filters. srun's input goes to machine 0 alone, behind rank 0's.

**Test.** `test_a_signal_is_tried_again_where_its_step_has_failed` in `tests/launch/under_slurm/test_slurm_allocation.py`. The test after it is expected to fail.

**Cost.** A signal comes twice on a node whose step is killed between sending and confirming it.

**Review.** The reproduction no longer shows the bug, and the test passes under ASan and TSan too. With one node's slurmd killed, or stopped, for 25 s, the other two nodes got SIGUSR1 meanwhile and the third
afterwards, each exactly once. The reviewer added what is still open.

**Since `bd9037a`.** Ended: [the front](../launcher-one-front.md) makes no further steps.
