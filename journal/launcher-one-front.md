# One front, and a keeper on each machine

## The problem

At `bd9037a`, `--local-nodes` talked to its agents through a board in shared memory. In a Slurm allocation, another supervisor escaped packets into the output of
`srun --label`, and started four kinds of further steps for signals, input, slow readers and frozen nodes. Three known issues came from those steps. ssh would have
been a third such supervisor, and restarts would have had to go into each.

## The design

A starter only brings up a keeper, by fork, srun or ssh. The keeper calls the front, and everything else crosses that line. So every test with `--local-nodes` runs the
code that a cluster runs. One `Outcome` with one `merge` replaces the places that each set an exit code.

| Question | Options | Chosen, and why |
|---|---|---|
| How machines learn each other's addresses | The join, with an invitation from the front; or a roster from the front | The roster. The front has a line to each machine already, and a second meeting would have its own ways to fail in each attempt |
| How options reach a machine | Repeat the command line, as srun did; or send `RunOptions` | Send them. Nothing needs quoting, and colons need no hiding from srun |
| A connection that breaks | Fail the job; or call again | Call again, and repeat numbered words. Otherwise the line would be weaker than the links, and a reset would end a long job |
| Output from other hosts | A second implementation of whole lines and prompts; or the forwarder twice | Twice. To the front's forwarder a machine is one rank. It costs two pipes for each machine |
| Whether ssh stays | The keeper makes itself a daemon; or ssh stays and its end is ignored | It stays, since login managers and schedulers' stand-ins for ssh kill what a session leaves behind |
| Who judges a silent machine | The front always; or the agents while they can | The agents. They can tell congestion from loss, and the front cannot |
| A job of one machine, and `--join` | A front for these too; or none | None. The manual says that the process which the user started is the agent, and there is nobody to coordinate |

## What it costs

Whole runs in seconds, alternating, on 8 cores. The allocation is three nodes of a Slurm on loopback.

| | `bd9037a` | with the front |
|---|---|---|
| an empty job in the allocation | 0.20, 0.23, 0.24 | 0.15, 0.16, 0.16 |
| 300 MB of output there | 2.14, 2.21, 2.40 | 2.55, 2.72, 2.83 |
| an empty job of 256 ranks as 64 local nodes | 0.28, 0.31, 0.33 | 0.36, 0.37, 0.38 |

The output is now encrypted, and a local node has one more process and two key exchanges.

## What went wrong on the way

- **The window for output also held up the job's end.** With a stalled reader, a machine could not say that it had ended, so neither the report nor a restart came. Three
  tests of the old launcher showed it. Once its ranks are gone a keeper now ignores the window, since what is left is bounded by their pipes.
- **An agent waited for a stalled reader with a line of its own,** and the front took it for stuck. Agents' lines now go through the front.
- **The forked keepers' line was at first a socket of packets,** which cut a long report short at 64 KiB. The front then waited for the rest of that frame, and took machine 0 for silent. Only the fault tests have
  reports that long, and three of them failed.
- **A checkpoint of 15 s was lost at Slurm's time limit,** three times of three in an independent test. The batch script's shell dies of SIGTERM, Slurm kills the front with it, and the keepers failed the job 11 s later.
  After SIGTERM they now go on, and machine 0 writes the report. With `--restarts` the lease still ends the ranks 30 s after the front's death.

## Why it is no shorter

The aim was that `src/launch` and `src/protocol/job` together stay within the 11,425 lines of `bd9037a`. They have about 13,900.

| Part | `bd9037a` | now |
|---|---|---|
| Slurm's steps and local nodes; now the front, keepers, their line and three starters | 1,677 | 2,511 |
| Restarts: `protocol/job` and `peers` | 0 | 1,562 |
| A machine's supervisor, processes and output | 3,458 | 3,054 |
| The join, network, other launchers, report, status and the rest | 6,290 | 6,785 |

A search for unused functions, constants and members found none, and `duplicates` found no two places with more than four equal lines. So what is left to remove is behaviour:

- **Restarts under `--join`** are a second protocol, of about 950 lines, because there is no front to decide. Dropping them would meet less than half of the excess.
- **The plain join** (1,100 lines) could become the first attempt of that protocol. But it has the only start that was tried on 1,000 machines, and the agents of other launchers use it too.
- **A job of one machine and a plain `--join` run no front,** so they end a job by their own code. Giving them one would change which process the user's signal or `kill -9` strikes, which the manual promises.
