# Under a limit on memory, a commit whose copies only just fitted got a rank killed

**Found by.** The first run of the checkpoints under a real cgroup.

**How it showed.** With a limit of 110 MiB, and two ranks of 20 MiB each, the kernel killed a rank.

**Cause.** The check for memory counted the files, and not the buffers and sockets through which they pass.

**Fix.** It keeps 16 MiB free for each rank. A job's first files are still written unchecked, since nobody knows their size.

**Test.** `test_checkpoints_that_outgrow_the_limit_fail_and_kill_nobody`, in `make audit-guests`.
