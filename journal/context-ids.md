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

## MPI_Comm_idup

With `MPI_Comm_idup`, agreements overlap in a program that has one thread. So the rule above became a small state
machine, `Agreement`, which sends nothing itself. The blocking calls drive it with their tree, and `MPI_Comm_idup` with
allreduces inside a nonblocking collective on the parent. A process asks for the second round from its call of
`MPI_Comm_idup` on, and not from its first vote: that vote may be cast later, by the progress thread, in the middle of
a blocking agreement that has already settled for one round. With the check for a taken context removed,
`tests/mpi/nonblocking_duplicates.c` receives a message on the wrong communicator.

Two things changed with it:
- Every proposal is a new number. Otherwise several duplicates started together would all propose the same one, and
  all but one would have to try again.
- A process used to remember every context taken while any agreement was open. One `MPI_Comm_idup` that stays pending
  would make that list grow without end. It now remembers the 256 largest, and objects to anything below them.

## MPI_Intercomm_create

The two groups have no communicator in common, and only their leaders can reach each other. A round is therefore a
vote in each group, an exchange between the leaders, and a second vote in each group that spreads the outcome. The
leaders use the peer communicator's collective context, so a wildcard receive of the program's cannot take their
messages.
