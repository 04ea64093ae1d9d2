# The states of a channel

## The problem

All that a rank knew about an incoming channel was one struct, `Inbound`, with public fields. Five classes wrote to
them: `Receiver`, `Grants`, `Search`, `Delivery` and `Matcher`, and `Channels` cleared two more on every packet. The
state of a held channel was spread over `held`, `reject_due`, `request` and `request_due`. Those allow 24 combinations,
of which 9 can occur, and one had to read three source files to learn which. `Outbound` had the same fault on a smaller
scale: `unsent_slots` was adjusted by hand in five places, and three fields said together whether the channel was held and
what it was serving.

No bug was known. The aim was that a reader can see the states in one place, with no change of behaviour or speed.

## The options

These were weighed on paper, and only the last was built.

- **Give each class a table of its own, indexed by peer.** Ownership would be plain, but a message would touch several
  tables instead of one channel, and each class would need its own way of making entries on first use.
- **A `std::variant` with a type for each state.** It suits the grant and the query, which have data of their own. But
  the backlog's size and the due rejection cut across all held states, so each transition would copy them along.
- **Keep one `Channel`, and cut it into parts with private fields.** A message touches the same memory as before, and
  the compiler enforces who may change what.

## What was chosen

| Part | Holds | Changed by |
|---|---|---|
| `ReceiverHold` | open, idle, or a query or grant that is due or sent; the backlog's size | its own transitions |
| `Acknowledgements` | the next number, and the acknowledgements that are owed | its own methods |
| `MatchQueues` | this peer's posted receives and unexpected messages | `Matcher` alone |
| `DeliveryState` | matched receives whose data is still to come | `Delivery` alone |
| `SearchState` | the offer, the take and the cursor | `Search` alone |
| `SenderHold` | open, idle, or serving a query or a grant; the notices | its own transitions |
| `SendQueue` | unsent messages, those in flight, and their numbers | its own methods |
| `CancelRequests` | the waiting cancel requests, and the one under way | its own methods |
| `RendezvousState` | the messages that are being sent in chunks | `Sender` alone |

A part that only one class uses has no methods to speak of, and names that class as its friend. Wrapping each of its
fields would have added lines and no safety.

The two tables of transitions are in `rank/channel/hold.h`. Each transition ends in `enter()`, which checks what must
hold in the new state, in release builds too. Those checks run only on a held channel. An eager message on an open
channel pays for a few more comparisons in `SendQueue`, on fields that it has just used.

## What became simpler

- A sender used to keep its allowance of new-send notices after its channel had opened. It went on preparing notices
  that were never sent, and the next rejection had to wipe them. Writing down what holds in the open state showed this.
  Opening now resets the whole `SenderHold`.
- `DataQueries` read the pattern out of another class's state. It now keeps the pattern that it was given.
- Two fields said which cancel request was under way, and three places had to test both. They are one optional.

## How we know that nothing changed

The simulator computes a digest of every run, from the times of its events and the packets that it saw. We compared the
digests of the builds before and after for seeds 1 to 3,000, and all were equal. That is a much stronger check than that
the seeds pass, since a packet that is sent earlier or later changes the digest. To repeat it, compare the last line of
`simulator --trace SEED` between two builds.

For the cost, we joined two endpoints by an array in one process, and had callgrind count the instructions of a
ping-pong of 8 bytes. One message, from posting its receive to its completion, took 1,873 instructions in 0789cfd and
takes 1,904 in e9fb0cd. That is 1.7% more for the endpoints alone, without the MPI layer or shared memory.

The same two commits then ran in turn, seven times each, on one quiet host of 32 cores. These are medians and ranges.

| | Before | After |
|---|---|---|
| main job, 16 ranks on one node, millions of steps an hour | 6.35 (6.00 to 6.47) | 6.38 (6.14 to 6.46) |
| ping-pong of 8 bytes, µs | 0.50 (0.37 to 0.59) | 0.54 (0.37 to 0.56) |

The ping-pong's runs fall into two groups, probably by the cores that the two ranks got: 8 KiB took either about 0.9 µs
or about 2.8 µs. Three runs before and five after were in the slow group, and there 8 bytes took 0.55 µs with both
commits. So this shows no change, but it could not show one of a few percent.

## What went wrong

The simulator's peers never break the protocol, so equal digests say nothing about packets that come out of turn. The
first version held the channel and only then found that a rejection had nothing to reject. It still threw
`ProtocolViolation`, but left the channel held, and the unit test `RepliesAreRefusedBeforeAnythingWasSent` failed on the
next packet. The check now comes before the transition.

## What was left

`OutgoingMessage::place` is an explicit state already, but `Sender` still assigns it directly once a message has left
the `SendQueue`. The states of a shortcut and of a connection between ranks were private to one class each, and were not
touched.
