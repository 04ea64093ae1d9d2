# The user names a job, and the join tries every address

**Problem.** A machine that fails in a series of jobs goes on to its next, and can meet the others' last. [No rule that lets unnamed jobs run
can tell that from a healthy start](bugs/series-of-equal-commands-mixes.md). Comparing commands, boot ids and notes in the kernel's keyring had each narrowed the
hole, and each had brought bugs of its own.

| Option | |
|---|---|
| More memory of earlier launches, on disk | Misses a launch that never happened, and leaves files behind |
| Compare variables and folders | Refuses healthy jobs, and misses input that the program reads |
| **Demand a name, and compare the commands too** | Chosen. It breaks the old command line, with a line that says what to add |

With the user's name, a guest that had a seat at an earlier launch of machine 0 may take one at the next. That ends
[restart-during-a-cut-loses-a-guest](bugs/restart-during-a-cut-loses-a-guest.md), and the keyring has gone. A scheduler's job can hold a whole series,
so under that name such a guest is still refused. That costs three lines.

## Addresses

Machine 0 looked its own name up to choose a family. That failed where the name came late, or meant 127.0.1.1 on an IPv6 network. It now looks nothing up, listens for the join on both
families, and opens the links' port anew if a guest has come by IPv6. Guests look the name up at each round of calls.

Listening on both families for the links too would have been shorter. But the agents' and ranks' other sockets copy the listener's address, so
every IPv4 job would have moved to IPv6 sockets. Simply taking a name's addresses in turn has a trap as well. If machine 0 comes up between a guest's two calls,
that guest is on IPv6 among machines on IPv4, whose datagrams cannot reach it. So a guest only knocks at the second family, and then gives the first one more turn.

## A lost machine, when the links use another network

The agents' check-ins [cannot run there](bugs/lost-before-links-on-another-network.md), so guests check in at the join's port. Keeping the join's own connection
is not enough, since TCP's backoff makes two cuts of 9.5 s look like a death. A guest whose check-in is unanswered after 0.5 s dials afresh, and keeps its last 12 calls.
Machine 0 sends any failure down those calls, because the machines behind the lost one have no link that could bring it.
The limit is 22 s: two such cuts, and the intervals around them.

## A batch job of one machine

It is now a step, so that [Slurm's signals reach it](bugs/one-node-batch-job-misses-checkpoint.md). The first try at that had been undone, because `./prog <(zcat in.gz)` lost its
descriptor. Staying in the script whenever a further descriptor is open would lose the checkpoint to a mere `flock`. So srun's parent hands its descriptors to the step over a local socket.
The handling of `--cpus-per-task` that Slurm 24 needs was tested only by what srun gets to see, since Slurm 22.05 was the only one at hand.
