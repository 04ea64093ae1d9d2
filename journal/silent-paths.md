# Paths that fall silent

## The problem

The audit's `connections-silent-strict` drops every long packet between ranks, while the agents' links go on working. With `--bulk libfabric:net`
it missed its limit of 60 s for ten steps on an overloaded host. Each receiver learnt of the silence for each peer apart, and it learnt by making a
message wait: 1 s for the fabric, and later 1 s for a TCP connection whose handshake had passed. The job has 48 pairs of receiver and sender, and
one rank's wait holds up its partners, so the waits mostly came one after another. After 32 s they all came again.

## Options

- **Leave a peer alone for longer.** That was the previous fix, from 1 s to 32 s. It does nothing about the first wait for each peer, which is most of this job.
- **Stop using the path for all peers after one silence.** A sender that is only paused looks just the same on TCP, and would then cost its receiver every
  connection for half a minute.
- **Send each doubtful message both ways.** Two paths would write to one buffer, and a send could not complete while a read of it might still be running.
- **Put every new connection on trial.** That adds a round trip to healthy jobs, and does not help with connections that were open when the silence began.
- **Distrust the path for all peers, and let each clear itself with a trial transfer.** This was chosen. A healthy job never makes a trial. After a silence, a
  healthy peer costs one round trip, during which its message is already moving in chunks. A rank waits once for each path, however many peers it has.

A trial that fails does not renew the distrust of the others, since it has held nobody up. It carries 64 KiB because the faults that we have met let short
packets pass, or let the first window pass and drop the acknowledgements. Both paths had their own code for leaving a peer alone, and now share `PathHealth`.

## Result

One run each of that scenario, on a shared host. The run before the change happened to keep its limit, narrowly.

| | The whole job | Messages that gave up on libfabric | Connections lost with a message on them |
|---|---|---|---|
| before | 60 s | 79 | 52 |
| after | 32 s | 14 | 8 |

Eight ranks lost eight connections, which is one each. Several messages may be waiting when a path is given up, so the other count is higher.

## What is left

A strict recovery waits up to 1.5 s for data that a connection has in flight, and it cannot tell a trial's data from a message's. So trials still cost such a job
time, and that is why a silent peer is still left alone for 32 s. A path that passes its trials and then falls silent on longer transfers costs a wait for each peer
every 32 s, as before. After a silence on the fabric, the first large message from each other peer does not use it, since a read cannot take over from chunks.
