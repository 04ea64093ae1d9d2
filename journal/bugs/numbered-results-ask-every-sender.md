# After an overflow, each numbered result from any source costs a question to every sender

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** After an overflow, a collector that takes numbered results from any source asks every held sender for each result.

What a user does: the shots are dealt to the workers in turn, and each worker sends 8 results of 8 KiB with the shot's
number as the tag. The collector is late, and then calls MPI_Recv(MPI_ANY_SOURCE, shot) for shot 0, 1, 2 and so on. The
pool has 16 KiB for each rank, as 64 MiB has in a job of 4,096. There is no fault.
Expected: docs/performance.md, "Receiving past a full pool costs a round trip for each receive from a rejected sender. A
collector avoids most of those if it receives from any source... or takes the tags in the order in which they were
sent." This collector does both.
What happens: a receive costs a round trip to every held sender, so one step's time grows as the square of the ranks.
The data is right. The same collector, naming its senders, is the control (every run, on a busy host):
    ranks        128     256     512   1,024
    named, ms     13      43      79     209
    any, ms      156   1,575   7,099  23,342
With 4,096 ranks on 512 machines, the default pool and 4 results each, the step took 89 s, against 0.76 s by name (once).

**Promise.** P2 and (an overflow is only a delay: here one of 100 times the step), and the sentence above.

**Cause.** Search::make_wildcards_eligible and continue_round in src/protocol/rank/channel/receiving/search.cpp send kQuery to
all held channels for each wildcard receive that the pool cannot serve. Every tag is new, so no earlier kNoMatch helps:
nothing_fits() uses `unused_tags` only for probes. The receiver knows each backlog's oldest tag (GrantLine::by_oldest_tag_),
but uses that only for a steady tag, and the grants go by turn and fill the pool with results that are wanted later.

**A fix to try.** Ask first the sender whose oldest tag is the wanted one, and begin a round only if there is none or it has no
match. Let `unused_tags` settle receives too, which covers results that are not the oldest.

**Test.** Expected to fail: `tests/reproductions/numbered-results-ask-every-sender`, in `make test-open-bugs`.
