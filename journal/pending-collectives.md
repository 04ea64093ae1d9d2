# Many pending nonblocking collectives

A program that started 40,000 nonblocking collectives before waiting for any took 14 s. Every MPI call that
made progress walked the list of all of them, including those that were done and those still waiting for
their turn, so the cost was quadratic.

Only a communicator's four oldest collectives run at once. The small fix was therefore to keep just those in
the list. We did not build it, because a program with many communicators would still be quadratic. Instead a
send or receive can name a listener, which is told when it completes. A collective is resumed only then, or
when an older one passes its turn on. The price is a pointer in each request, and the rule that the endpoint
completes requests only through `mark_done`.

The program is `tests/e2e/programs/pending_collectives.cpp`, on 2 ranks of a busy host. It is harder than the
first report, since one rank starts late and all of the other's collectives are pending at once.

| Collectives | Communicators | Before | After |
|---|---|---|---|
| 10,000 | 1 | 1.7 s | 0.09 s |
| 40,000 | 1 | stopped after 100 s | 0.42 s |
| 200,000 | 1 | not run | 1.0 s |
| 40,000 | 10,000 | stopped after 100 s | 0.20 s |
| 100,000 | 25,000 | not run | 0.54 s |

A collective that is done but has not been waited for also used to have the background thread woken for
every message. That now ends when the collective does.
