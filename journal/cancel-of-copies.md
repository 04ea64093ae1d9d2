# Cancelling a send that has been copied

**Problem.** A small `MPI_Isend` is copied and complete at once, so `MPI_Cancel` did nothing, even while the
copy sat in a held backlog. MPICH's `scancel` tests drew attention to it. Our own tests had not, because
they accepted either outcome for a standard send.

**Choice.** The request and its copy share a number. A cancel that finds the copy still unacknowledged puts
the request back in its place, and the ordinary withdrawal goes on from there. No packet changed. The
program has not yet seen the request complete, so its buffer is intact; after `MPI_Request_get_status` it
may not be, and then the cancel does nothing. The simulator reaches the new branch in 4,928 of 30,000 seeds.

**Not done.** Withdrawing a whole message from its receiver's pool. That needs a name for every small message,
on the wire and in the pool, for a call that MPI-4 deprecates. So `scancel` itself still fails.

**A wrong guess.** The first test took a full pool to mean that every sender was held with a backlog. Some had
none, their message was granted at once, and it could rightly not be cancelled. Each sender now queues more
than the whole pool first.
