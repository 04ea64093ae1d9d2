# Collectives without messages, within a machine

Unless it says otherwise, figures are µs for 8 ranks on 8 cores of a Zen 5 virtual machine whose other cores were compiling, from `bench/survey`.
The host moves its virtual cores about, so a cache line takes 0.05 or 0.2 µs between two of them, and single runs differ by 20% and more.

## The problem

Short collectives in a node ran at 0.2 to 0.7 of the best peer's speed. An allreduce of 8 bytes was three rounds of messages, and each message takes
about 4,000 instructions for things that ranks with common memory do not need in a collective: matching, numbers, a kept copy, an acknowledgement.
Longer ones copied twice for every reader.

**The roofline** of a short one is a single exchange of cache lines: the writer takes its line from seven readers, and they fetch it again, about 0.5 µs.
That of a long broadcast is one copy into shared memory, beside one copy out on each reader's core.

## Options

| | |
|---|---|
| Cheaper messages | Done too ([cheap-calls](cheap-calls.md#a-second-pass)), but no function has over 6% of the cost. It gave 10 to 30%. |
| One round of messages from all to all | Not built. That is what a sparse alltoallv did, in 7.8 µs. |
| A mailbox for each pair | Not built. It would at best equal Open MPI, and its memory grows with the square of the ranks. |
| **Each rank posts its data once, and the others read it there** | Chosen (37a5f6ce). It is a second way to do a thing, in about 1,000 lines. |

## Decisions within that

- **Memory for each communicator, and not for each rank.** With one ring for a rank, a broadcast that a reader has yet to reach would block another communicator's.
  So there are eight halls, and a communicator's operations use its hall in their order. Persistent collectives have no common order, and keep to messages.
- **No messages to agree on a hall.** Agreeing in the constructor would give the halls to the first communicators made, used or not. Agreeing in the n-th collective
  would hang if one rank's n-th call is refused. Instead the first member to arrive decides, with one compare-and-swap. A refusal needs no record, because contexts
  only grow: a hall remembers the newest that has asked, and admits no older one.
- **A sleeper is woken by an ordinary packet.** A rank polls for 20 µs and then sets a bit on the bulletin that it waits for. So the doorbells, the progress thread and
  the proof of a deadlock are unchanged. The price is a packet for each sleeper, which the late rank pays.
- **Stray stores.** A note's head is sealed with a checksum whose key is the round, so a damaged head looks like one that is not there yet. Its owner writes it again every 2 s.
- **Every operation that may use a bulletin begins there,** whatever its length. So ranks that disagree about a length always meet, and get an error where messages could hang.
  Two mistakes that MPI forbids still split a team between a bulletin and messages, which a review confirmed: `MPI_IN_PLACE` on only some ranks of an alltoall, and a user's
  operation on only some ranks of a nonblocking reduction. Such a job now waits and prints the deadlock's message, where it used to finish.
- **A user's function gets a private copy** of its left operand. Some overwrite it, and here other ranks would read that.

## What each step gained

| | before | bulletins | best peer |
|---|---|---|---|
| barrier | 3.16 | 0.99 | 1.47 |
| allreduce, 8 bytes; 256 KiB | 3.18; 81 | 1.32; 65 | 1.48; 132 |
| broadcast, 8 bytes; 256 KiB | 2.04; 54 | 0.74; 19 | 0.69; 76 |
| allgather, 8 bytes; 16 KiB | 3.72; 21 | 1.22; 13 | 1.72; 21 |
| sparse alltoallv, 8 bytes | 7.8 | 2.2 | 1.5 |
| 114 rows of collectives, against before | | 1.40 times | |

| Then, each by itself | |
|---|---|
| Copying notes as they come, and not when all are there. Waiting for all had made a gather of 16 KiB 2.7 times *slower* than messages, since successive roots no longer overlapped | 8.8 to 3.3 |
| Blocks of over 32 KiB in a gather go as messages | 256 KiB: 88 to 42 |
| Blocks of over 8 KiB in a scatter do too, since the root kept all waiting while it copied | 16 KiB: 9.3 to 4.4 |
| Reduce, reduce-scatter and scan go back to halving and doubling when they are long | reduce-scatter, 3 MB: 1,140 to 775 |
| `prefetchw` of the next cell on entering a round | broadcast, 8 bytes: 0.66 to 0.50 |
| Equal blocks are dealt with two copies, and not one for each rank | scatter, 8 bytes: 1.19 to 0.88; alltoall, 1,000 bytes: 4.2 to 3.0 |
| Combining straight into the result, and not through a tile | nothing on 8 ranks |

**Sizes that it was not tuned on.** Over the blocking rows, 16 ranks gained 1.67 times and 2 ranks 1.12. Beside four busy processes on the 8 cores, an allreduce
took 1.3 to 5.7 against 9 to 14 before.

**What it costs.** Each rank maps 2.1 MiB more for every rank of its machine. On 16 ranks, gathers and alltoalls of 16 to 100 KB ran at 0.7 to 0.95 of their old speed, in one run,
since a receive is now posted only when the sender's note has come. On 2 ranks a long allreduce ran at 0.7 to 0.8, so there it went back to messages. On a Zen 3 an alltoall of 16 KiB
ran at 0.58 of bd9037a's speed, probably because writing lines that far cores have read is slow there. Such blocks now go as messages (cced4729); that is level on the Zen 5, and was not
timed on the Zen 3. A GPU's buffer is now copied in pieces of 32 or 64 KiB, which was not timed. The report's counts of messages and bytes leave out what goes by bulletins.

**Not built:** bulletins for the part of a wider collective that lies within each machine. It would save about 3 of 22 µs on loopback and less on a real network. The ranks that wait for
their leader would have to poll bulletins and lanes together, or they would cost it a packet each.

## Between machines

8 ranks as 4 nodes.

| | before | after | best peer |
|---|---|---|---|
| No couriers. They spread a leader's three sends over its neighbours, which paid before lanes. Allreduce, 8 bytes | 29.6 | 27.8 | 27.4 |
| the same on 16 ranks as 4 nodes, best of four | 24.8 | 19.6 | |
| A reduce of up to 64 KiB takes the tree, and so compares no lengths first: 50 kB | 125 | 40 | 49 |
| A reduce-scatter halves straight into its shares: 50 kB | 114 | 67 | 40 |
| the same with its two crossings merged into one; without that, 8 bytes had gone from 32 to 54 | 67 | 44 | 40 |

That algorithm at first took uneven shares too. A test then found `MPI_ERR_TRUNCATE` where the ranks had equal vectors but other shares, so those went back to the old way.

**A sparse alltoallv stays at 0.45 between nodes** (30 against 13), and that is the price of a promise. A receiver may expect more than comes, even if nothing does, and
one that expects nothing must be told if something is sent. So every rank has to hear from every other, and an allreduce alone takes 27. The peers, to judge by their times, skip empty blocks.
