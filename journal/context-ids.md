# Agreeing on a communicator's context

**Problem.** The members of a new communicator need a context that none of them uses, while other threads
may be making other communicators.

**Options.**
- The largest of the members' counters. One round, but two threads can arrive at the same number: with the
  check below taken out, tests/mpi/threads.c got another thread's message in 3 runs of 3.
- A number made of the leader's rank and its own counter. No conflict is possible, but with 4,096 ranks a
  leader has only half a million of them, which a long job that duplicates in a loop could use up. Not built.
- The largest counter, then a second round in which any member may object that another thread took it.
  After an objection, proposals are spread at random, so that two agreements do not spoil each other for ever.

**Choice.** The last. The second round happens only if some member runs with `MPI_THREAD_MULTIPLE`.
The rounds use a small tree of their own and not `MPI_Allreduce`, because the members of
`MPI_Comm_create_group` have no communicator yet.
