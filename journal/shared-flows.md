# One rank must not block a flow

**Problem.** All packets from one machine to another share one flow, and a packet returned its credit only once it was in
its rank's inbox. A rank that spent 3 s in a user's reduction read nothing, so the packets for it soon held all the credit,
and two unrelated ranks of the same machines stood still for 2.7 s. Loans are shared by all flows, so it could stall the
whole machine's intake too.

| Option | |
|---|---|
| Let the progress thread read the inbox during a user's operation | It cures one cause. A rank that is stopped, swapped out or in a long copy would still block the flow. |
| Credit for each destination rank | Standing credit is already only 2 KiB a flow on 1,000 machines, and cannot be split eight ways. |
| Return the credit on arrival | Nothing would bound what waits in the agent. |
| **Tell the sources to withhold that rank's packets, and then return the credit** | It costs nothing until a rank is busy. |

The credit that is returned carries the notice, so it cannot be spent on the same rank again. What is set aside for one
rank is therefore at most the credit that was outstanding when it became busy. The limit for all ranks together is 16 MiB; beyond
it packets keep their credit, as before.

A rank is declared busy only after 10 ms. A collector's inbox is often full for a moment, and the usual backpressure is cheaper
than two notices to each of a thousand senders. The test is whether the oldest packet has waited that long, and not whether the rank has
taken nothing, so a rank that reads very slowly counts too.

**The sender.** A rank whose packets fill its quota at the source is not read any further, so at first the rank that was sending to the
busy one could reach nobody either. Withheld packets now do not count against the quota while the machine has queued less than 8 MiB.
That moves the limit and does not remove it, and it does nothing for a rank that has filled its quota towards a frozen machine.
The full cure is for the rank to keep such packets itself, channel by channel, and we have not built it.

**The closed ranks** used to travel as 64 bits, indexed by the rank's position on its machine modulo 64. With 65 ranks on a machine,
the messages for rank 64 were trimmed and rejected while rank 0 was full: 1,099 rejections where the full rank accounted for 128 at most.
Both kinds of rank now travel as lists, which are nearly always empty.
