# A broadcast from two roots succeeds with different values

**Found by.** An independent tester of the core under load and faults.

**How it showed.** Ranks 0 and 1 named root 0, and ranks 2 and 3 root 2. All succeeded, with the values 0, 0, 2 and 2. So did the next
barrier, and the job exited with 0. The standard forbids the call, and MPICH 4.0 reports nothing either. But
[the manual](../../docs/collectives.md#when-ranks-disagree) gives ranks that disagree about the root only an error or a wait.

**Cause.** By reading: the root is only in the stamp of the data, and no rank receives from one that named another root. The stamp of
earlier calls, in `CallHistory`, covers their functions and not their roots.

**The attempt that failed.** In 0838f347 a root finished only once rank 0 had named it too, so at most one root succeeded. That passed these tests.
But it hung a program whose rank 0 first receives what the root sends after a short broadcast. The standard forbids that too, yet `bed7af62` runs it rightly, and such
a program is likelier in real use than one with two roots, which no library runs rightly. We undid the change.

**Why the call itself cannot fail.** Ranks 2 and 3 see just what they would see if ranks 0 and 1 had named root 2 and were slow. So they either wait for those, which is the attempt above, or succeed.
With the roots in the history, the next collective would fail. But a rank whose invalid root was refused could then never be in step again, which the manual promises.

**Fix.** Each rank books every collective that succeeds (`mpi/collectives/call_ledger.h`), in two sums whose shares cancel if all ranks agree. One is of which calls were made, and the other of their functions and lengths.
The agents add them up on the tree that `MPI_Finalize` already waits for, and the job fails if the first cancels and the second does not. `MPI_Comm_free` was no place for that: it does not wait, and programs rely on that.

The first sum prevents false alarms: if some rank was refused or told of a mismatch, the second means nothing. At first the roots were in that second sum, so **any second mistake hid two roots,**
even one that nobody was told of. A review added one stray broadcast on rank 0, and the job exited with 0. The same hid a scatter from two roots, and a gather or reduction with none.

The rule is now that all ranks must *begin* the same rooted calls with the same roots. Roots have sums of their own, booked however the call ends, and numbered by the communicator's rooted calls alone.
So a truncation, a failure or refusal of an unrooted call, and a nonblocking call in flight hide nothing. A stray call with a root and data fails the job by itself, since its share cannot be told from a second root's.

One excuse remains: a rooted call that was refused on only some ranks. We tried without it, and seven tests of [what the manual promises after a refusal](../../docs/collectives.md#when-a-call-is-refused) failed in `MPI_Finalize`.
The refused rank cannot book a root that it was not given. Such a program has been told by an error that its ranks differ; a barrier still finds two roots if the refusal was on another communicator.
Sums by buckets of calls would shrink that excuse to a chance, and power sums would tolerate a fixed number of refusals exactly. Both cost every collective more, and neither was built.

Roots do not count in a call that every rank knows to be without data, which [`MPI_Scatterv` is not](empty-scatterv-fails-finalize.md).

**Test.** Those with `two_roots` or `the_root` in their names, in `tests/mpi/test_mistaken_calls.py`. `test_the_root_of_a_short_broadcast_does_not_wait_for_rank_0` guards against the hang.

**Cost.** About twenty hashes of a word for each collective, and 40 bytes in each record of a stage. No message is added. The error comes only at the job's end, and does not name the call: that is [an open bug](mismatched-collective-returns-success.md).
