# Idle channels shrink to their counts

**Problem.** A channel took 888 bytes, and was never freed. A collector of 32,768 senders kept 29 MB for them beside its pool, for the rest of the job.

| Option | |
|---|---|
| Pack an idle channel into its 8 bytes of the table | The two sequence numbers would get 22 bits each. A long job passes that, and would then be back at the full size. A cancel and a push also need the number of rejections. |
| Have both ends agree to start again from 0 | It leaves nothing, but needs a handshake that can cross any other packet. |
| **Keep the counts in a hash table** | 82 bytes for each channel, measured over 32,767 senders. Neither the peer nor the wire can tell. |

**When.** A rank with over 1,024 channels sweeps them once for every 2 N packets, where N is the number that the last sweep left. Smaller ranks pay one comparison for each packet.
It happens as a packet arrives, not in a pump, so a channel that `prepare` has made is still there for `start`.

**The peak is another matter,** since in a burst no channel is idle. So the 232 bytes for searching a backlog are now allocated only when a receive needs them, which takes a channel
to 672 bytes. A held one also has three entries of 64 bytes in [the line for grants](fetching-ahead.md), where it had one. That makes 29 MB for 32,768 held senders, against 31 before.

**Checks.** The simulator retires channels beyond 0 to 3. In 40,000 seeds, 27,603 used one again afterwards, and none failed. 3,000 seeds passed under AddressSanitizer.

**Left.** A sender's channel is not idle while it keeps a copy, and acknowledgements are lazy. So after an alltoall of small blocks many channels stay whole. `MPI_Finalize`
brings back every channel that has carried the program's messages, for the last flush.
