# Large messages from rank to rank

## The problem
Every byte between two machines passed through one agent thread on each, and was copied six times. With 16 ranks as 2
nodes on 16 cores, eight streams of 1 MiB together moved no more than one did, and a fifth of what the peers move.
[docs/large-messages.md](../docs/large-messages.md) describes what was built. This entry says why.

## Choices made by reasoning
These alternatives were not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who dials? | The agents, on their port; they pass the socket on | A port for each rank needs holes in firewalls, and puts the job's key and the defence against strangers into every program. |
| How does the socket reach the rank? | The rank calls a local socket at its first large message | An inherited socket needs changes to every launcher, and is lost if the program closes its descriptors after `MPI_Init`. |
| One connection for a pair, or one for each direction? | One for each direction, dialled by the receiver | Halo neighbours always dial at the same moment, so one would need a tie-break. Pulls would also queue behind data. |
| How does the pull travel? | On the connection | Through the agents, the pull and the release would each cost two more wake-ups on a machine whose cores are all taken. The release still goes that way as well, so that a lost connection never needs a record of finished messages. |
| How does a thread sleep on a futex and a socket at once? | A watcher thread, switched off while the rank polls | Sleeping in `epoll` would need every rank to hold a descriptor for each other rank of its machine. |

The first version made `libmpich` depend on OpenSSL, and an existing test refused that, rightly: it cost each process
1.5 ms and 0.4 MB at its start. It is now loaded only by a rank that has no other code for GMAC.

## The drain
The agent must see a connection empty without the rank's help, so it keeps a copy of the socket. Three things were not
as the starting design supposed.

**The agent must not lock the socket.** `TCP_INFO`, `setsockopt` and `shutdown` all wait for a lock that a rank holds
during its copy, including any page fault in it. A slow fault would silence the agent and end the job. `SIOCOUTQ`,
`SIOCOUTQNSD` and `poll` take no lock, and are all that the agent uses. The kernel also acknowledges nothing while the
lock is held, so the receiver touches a frame's pages first. That cost nothing that showed.

**No window is sure to fit the receiving socket.** The plan was to keep so little outstanding that the other kernel would
always accept all of it. But most systems allow a socket only 416 KiB, and TCP promises no share of that. So data behind a full
window counts as still being at its source, once it has stood still for 0.5 ms.

**Arrived is not acknowledged.** A trace of the drain showed most waits to be for delayed acknowledgements, of data that
lay unread in the receiving socket. A rank now asks for an acknowledgement whenever it has emptied its socket, the delay is
shortened where the kernel allows that, and the drain ignores the small frames that travel against the data. What
remains is a timer of the kernel, not a wait for a rank. Comparing byte counts between the agents would remove it, but
the receiver's count needs the lock.

