# A frozen sender must not hold up the others

**Problem.** A recovery that goes on without a frozen machine gains nothing if the collector then waits for
that machine anyway. The tests in `tests/e2e/test_frozen.py` stop a sender's agent and ask the collector to receive
everything that the other machines have sent. They found three ways in which it waited until the agent woke.

1. *Credit.* A loan is repaid by being used. Two frozen senders, or one frozen relay, held the whole budget of
   a machine whose pool was nearly full. Two senders behind one relay held the budget of its link.
2. *Slots.* The ranks of one machine are consecutive, so they get their grants together, and eight of them held a
   pool of 256 KiB. A receive from any source was then never asked for, because it waited for the grants to stop.
3. *An offer.* We had not thought of this one, and found it while reasoning about the second. Each held channel keeps its
   sender's last offer. A receive from any source was matched with such an offer and then pulled the data, so it
   was tied to a sender that might have frozen long before.

The destination is not told who is frozen, and no recovery need be running. It can only see who does not answer.

## Credit

| Option | |
|---|---|
| Take the loan back | Its packets may be on their way. The destination would have to drop them, and the path between two ranks would become lossy. |
| Ask all waiting senders to repeat their requests, and lend only to those that do | It keeps a frozen relay from being lent more. But it costs two records for each waiting machine at every freeze, and busy clusters freeze all the time. Not built. |
| **Stop counting an overdue loan, up to a fixed amount** | No new record. The bound on memory grows by that amount. |

The amount is 8 MiB, and 1 MiB for one link. A loan is at most 256 KiB, so that is 32 frozen senders that all had a full
request waiting, or five frozen relays (four, since a link is lent 1 MiB). Beyond it the others wait, as they did before: memory comes first.

A fixed timeout would be wrong on a slow network, where every loan would become overdue and the drain would grow by 8 MiB. So
the timeout is four times the usual life of a loan, and at least 20 ms. Its clock stands still while the machine is stopped or frozen itself.

## Slots and offers

A granted message cannot be refused, since its sender frees the copy at once. Making grants revocable would have changed
the channel protocol's safety rules. But those rules already have a way past a full pool, which needs no slots. So when no
grant has been heard of for 25 ms, the receiver stops waiting for the outstanding ones: it asks for its wildcard
receives, and grants three quarters of the slots that are otherwise kept back.

For offers we first considered trusting only a recent one. With few senders every offer is recent, so that
narrows the window and does not close it. Now a wildcard receive is matched only when the data has arrived. Asking every
sender for its data would send most of it in vain, so one is asked at a time. After each 25 ms of silence twice as many are
asked, because a frozen relay silences hundreds of ranks. This takes no more round trips than the take and the pull did.

**What still waits.** A receive that has matched the envelope of a rendezvous message waits for that sender, as in any MPI. So does a
receive that names the sender which a probe has found, and one that matches a message too large for the whole pool.

## The cost when nobody is frozen

From `time_incast`, with the middle of three steps:

| | step, ms | recovery, ms | resent |
|---|---|---|---|
| 1,000 machines, before | 231 | 13.5 | 2.4% |
| after | 231 | 12.8 | 2.7% |
| 128 machines at 33 MB/s, before and after alike | 1,042 | 17.5 | 9.8% |
