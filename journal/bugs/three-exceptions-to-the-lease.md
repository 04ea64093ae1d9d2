# In three cases an old rank can run for a moment as its host wakes

**Found by.** The author of [the kernel's lease](../kernel-lease.md). The manual named them, but no list of bugs did.

**How it shows.** A host freezes for longer than its lease, and the job is restarted or run again. When the host wakes, an old process runs until the woken keeper kills it, and may write in that time.

| Case | Why the kernel misses it | What would close it |
|---|---|---|
| The host's clock stood still, as that of a paused virtual machine may | No timer has run out | Nothing on that host: it cannot know that time has passed. Only the file server could refuse the write |
| The freezer of cgroups version 1 | A frozen fuse dies only when it is thawed. So only the MPI process's own timer is in time, between `MPI_Init` and `MPI_Finalize` | A cgroup or a PID namespace for each attempt |
| A process group that is a few seconds old, and has started no program or closed its descriptors; before Linux 5.6, any such young group | Nobody has tied it to the fuse yet | The same |

**Still open.** Users of a cluster may seldom make cgroups or namespaces. Looking for new groups more often would narrow the third case and not close it. [The recipe for checkpoints](../../docs/restarts.md#a-safe-checkpoint) is safe in all three, since it takes the old attempt's folder away.

**Test.** The third case is forced by `test_a_group_that_is_made_as_the_host_freezes_does_not_outlive_the_lease` in `tests/launch/restarts/test_lease_gaps.py`, which is expected to fail. The other two have no test.
