# Fine points of security

This is a record of the defences in more detail than [the manual](../docs/security.md) gives, as they stood when lanes had just been added.

## Sockets and strangers

A front's secret reaches its keepers on the standard input of ssh, or in a variable of srun's that they wipe. Under another launcher,
every agent but machine 0's publishes a fresh X25519 public key in the launcher's key-value store, and gets the secret back there,
sealed with that key.

**Pings.** An agent has a UDP socket on its port for links. A datagram's tag covers both agents' incarnations, so it is good
in one direction of one link of one job. A ping is answered once, and only to the peer's own address, so a stranger gets no
answer. A train of datagrams is reported on once, in the same way. A pong counts only if it repeats the time of a later ping than the last pong did, and shows life only at that time. Bytes whose tag has not come
can put off the verdict on a silent peer by 3 s, a saved hello by 8 s, and by posing as congestion, that on a stalled link by five minutes.
They count as movement only up to the length of the frame that was really sent.

**Large messages** travel on [connections between ranks](../docs/large-messages.md), which the agents open on their own port with
the same handshake, and whose frames have the same tags. Their data is checked in the receive's buffer, so forged bytes
can lie there while the receive is pending, or after the job has failed. A receive never completes with them. A
replayed hello gets a stranger one of 128 further places for 10 s, and never a rank's attention. Ranks get the sockets
from a local socket of their agent, on which each side asks the kernel for the other's user id.

**An agent's resources.** Strangers can make an agent hold 256 sockets in all, for 10 s each. While machine 0 gathers the others, all
of those can be at the join's port. After that, 192 can be at the links' port and the rest at the join's. With a low limit on open files, each port
gives them at most a sixteenth of it, and the join's port a place for each machine that has yet to come. Each call costs a few
hashes, or at the join's port one key exchange. When descriptors run out, strangers lose theirs first.

At the links' port newcomers push out the oldest strangers. A real peer leaves that queue with its first message, which cannot be
forged and counts only once, so a flood, even of recorded handshakes, does not lock it out. At the join's port a real machine is a
stranger for a round trip. There a newcomer pushes out a caller from the address that holds most places, chosen at random, and a
machine that is pushed out calls again. With `--library system` there are no agents and no links. Machine 0's second port then keeps a further
place for each machine that has yet to call it.

**Other users of a machine** can call its abstract sockets, and send descriptors along whose closing takes as long as they like.
So the agent and `sluice status` leave such a socket to a thread that does nothing else, and that a signal keeps from lingering.

**Listening.** A job on one host listens on loopback or not at all. Until its ranks have passed `MPI_Init`,
`sluice run` also listens on a loopback port to [catch programs of another MPI](../docs/launching.md#programs-built-for-another-mpi).
A caller there counts only if it quotes a random value from the ranks' environment, and the port closes
after 256 callers that do not.

**Status.** `sluice status --join` must prove the secret at the join's port, like a machine. On a machine
of the job it calls an abstract Unix socket, and each end has the kernel confirm that the other is the same
user. Other users can see that the socket exists. Answers are encrypted, but the figures in
them cross the links in the clear.

**Shared memory.** It is a memfd that the ranks inherit. It has no name in any file system, other users
cannot open it, and it goes with the last process that holds it. If `ulimit -f` forbids a file of that size,
it is a System V segment instead, which is as private and is marked for removal at once. Under another launcher the agent
hands it over a local socket, on which each side asks the kernel for the other's user id, and which
stops listening once the machine's ranks are in.

## RDMA

[`--bulk libfabric`](../docs/rdma.md) weakens these protections, because a fabric authenticates nobody. Use it only where strangers
are kept off the fabric, for example by InfiniBand partitions. The providers `net` and `tcp` listen on TCP ports, which anyone
who reaches the machine can call.

A stranger on the fabric **cannot** make a receive complete with wrong data, since every piece is checked against a tag that came
over the links, under a key that never travels. Nor can they reach a program's memory: only copies of the
pieces are registered, and those read-only. But they **can**:

- **Read a piece of a pending send** while it is exposed, if they know its key. Keys cross the links in the clear, and those that
  a verbs device chooses are easy to guess. Where Sluice chooses them they are random.
- **Learn addresses.** With providers such as `verbs`, the address of each exposed copy crosses the links.
- **Use up a rank's memory or descriptors** by opening connections, except with `net` and `tcp`, and reach
  whatever bugs the provider has. Either can end the job. libfabric is not covered by our fuzzers.
- **Slow the job,** by damaging or dropping reads. The messages then come over TCP. A rank that gets any message through libfabric closes its endpoints, since the provider would
  queue the rest without limit, and stays on TCP. Messages also take TCP if too many strangers get past the handshake of `net` or `tcp`: each of a rank's two
  ports keeps about two callers for each of the job's ranks, up to a sixteenth of `ulimit -n`, and then hangs up on them.
