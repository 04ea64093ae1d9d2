# Two kinds of constructor took each other's messages

**How it showed.** One thread called `MPI_Comm_create_group` and another `MPI_Intercomm_create`, with the same
communicator and tag. The job hung, aborted, or got a wrong remote group.

**Cause.** Both made the same negative tag from the program's. There are not enough negative tags for two full ranges.

**Fix.** The leaders of `MPI_Intercomm_create` put their tag into their messages as a label, as in
[string-tags-collide](string-tags-collide.md).

**Test.** `tests/mpi/constructors_at_once.c`.

**Cost.** The leaders swap their members one after the other, which adds one message's latency.

**Review.** The reproduction passes. Six threads made 200 communicators each at once, with three kinds of constructor and equal
tags, on 4 and 5 ranks with a pool of 16 KiB. Each had the right partners.
