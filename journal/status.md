# Seeing into a running job

Status must come within 2 s with machines silent, cost a running job under 1%, and never call a slow job
deadlocked. Only the design that was kept was built; the others were dropped on paper.

## Two carriers, not one

A query down the tree and back is the obvious way, but one silent inner machine hides its whole subtree,
and a silent root everything: just when status is wanted. Sending every rank's status up each second
would survive a silent leaf, at 120 bytes a rank through the root for nobody's benefit. So the tree
carries only a digest of fixed size, and the ranks' details are fetched on demand, over the grid.

On the grid two silent machines can be both corners between the asker and a third. Hence the detours of
up to two relays. A unit test tries every pair of silent machines, on three grids and from three askers.

1,000 machines of one rank each, on one busy host, `sluice status --json` from start to exit:

| Stopped agents | Time |
|---|---|
| none | 0.04 s |
| three, two of them inner machines of the tree | 1.22 s |
| those and the root | 1.36 s |

The time is the survey's limit of 1.2 s, and the 150 ms that the command gives machine 0 to greet it.

## Deadlock

"Everyone blocked and the counts balance", summed up the tree, is not a proof: the parts are of different
ages, and a paused machine's may be 9 s old. It only sets off a survey, whose answers can be placed in time.

Ranks count the packets, not agents, so one equation covers inboxes, outboxes, credit queues and links.
Two false alarms turned up in reasoning, before any run: all ranks in `MPI_Finalize`, or in `MPI_Init`
just as the job starts. Those waits end by the tree, with no packet.

Counting a process's threads is needed when another may yet send. Doing it always would hide every
deadlock of a program with an idle OpenMP pool, so it is done only under `MPI_THREAD_MULTIPLE`.

## The pool that would have been enough

The backlogs that senders report are too low as a sum: each is heard only when its turn comes, after the
collector has read others'. So the receiver adds up all that passes through held channels, on top of what
its pool had when the first was held. The main job on 64 ranks peaked at 1.48 MiB in a pool of 2M. With 1M,
and with 256K, it estimated 1.54 MiB both times, and advised 1792K. A collector that is too slow for ever
gets advice as large as its whole flood.

## Cost

The host was too busy for timings to show 1%, so the work was counted. Before, and after:

| | Before | After |
|---|---|---|
| instructions for an 8-byte send to self and its receive (callgrind) | 2,808 | 2,831 |
| CPU of a waiting rank, µs a second | 115 | 124 |
| CPU of its agent, with 8 ranks | 597 | 688 |
| 8-byte ping-pong, best of 24 alternating runs | 0.323 µs | 0.325 µs |
| main job on 16 ranks and 4 machines, median step, best of 8 | 2.01 ms | 1.99 ms |

## Smaller things

- A request used to join any poll that was under way. On a busy host the client asks several agents and takes the first answer, which
  leaves the others polling for nobody. The next request could then get answers from before it was made. We think that is why one test at a
  load of 190 was told that no machine was silent, 0.4 s after it had stopped three; a new test forces that order, and failed in the same way. Now a request
  begins a new poll unless another caller is waiting for the present one. Always beginning anew would let frequent callers put off each
  other's answers for ever.
- The notice and the fatal line of `--on-deadlock abort` came out in the wrong order, since each line had
  a thread of its own. Each now waits for the one before.
- An abstract Unix socket was chosen over a file in `/tmp`: a killed job leaves nothing, and the join's
  framing and its limit on strangers serve unchanged.
