# Another process's lock on a file holds up the calls that lock it

**Found by.** The developers, who had written it down as a limit.

**How it showed.** Whoever may open a file can lock it. Calls in atomic mode, the `_shared` calls and all access on NFS then wait for as long as the lock is held.

**Why it is no bug.** [The rules for files](../../src/mpi/files/README.md) promise that a lock is waited for, and that a slow file system is only delay. The holder may be another job in an atomic write,
so going on could give wrong data, and a time limit would fail sound jobs. A rank that waits still gets any job-fatal error. The holder needs a right to the file
from its owner. The job's secret guards its connections and memory, and cannot take that right away.

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees with this argument, and ran nothing for it.
