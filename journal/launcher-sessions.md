# Sessions for ranks and machines

## The problem

Beside a busy loop on every core, the main job ran at 0.67 times MPICH's speed. MPICH's launcher calls `setsid` for each rank. Linux's automatic
grouping shares processors out by session, so each of its ranks competed with the whole of the user's shell, while all of ours were just more
processes within that shell.

## What it gains

The light main job, 8 ranks as 2 nodes on 8 cores of a shared host, in µs a step over three alternating runs:

| | `bd9037a` | with sessions |
|---|---|---|
| beside a busy loop on every core | 1,477, 1,741, 1,791 | 1,189, 1,313, 1,459 |
| alone | 302, 314, 345 | 288, 303, 342 |

The second build also lacks a system call for each use of a descriptor, which the second row bounds. An earlier trial of `setsid` alone, with 32 ranks,
went from 0.67 to 1.03 times MPICH. Under a cgroup with its own CPU controller there is no such grouping, and no gain.

## A yield does not cross sessions

The table above missed a cost of a session for each rank, because those messages passed the agents by. A yield does not cross
sessions, so a spinning rank no longer gave its core to the agent. With 8 ranks as 2 nodes through their agents a step took 593 µs, against 317 at `bd9037a` and 273 with
process groups alone. With 32 as 4 it took 1,100 to 1,270 against about 600.

Two cures were built. In one, whose code is gone, an agent and its ranks share one session. In the other, a rank sleeps while its agent wants its core. With that rule in both, 8 ranks as 2 nodes:

| µs a step | a session for each machine | **for each rank** |
|---|---|---|
| light | 215, 357, 373 | 282, 324, 347 |
| defaults | 849, 890, 915 | 924, 944, 979 |
| light, beside busy loops | 1,265, 1,296, 1,495 | 812, 978, 1,277 |
| defaults, beside busy loops | 2,666, 2,700, 2,708 | 1,724, 1,892, 2,034 |

A session for each rank may cost 6% on an idle host, and gains 30 to 40% on a busy one. It also works under `--join`, where the agent cannot leave its session. So it stays.

Where ranks outnumber the cores it costs more: 128 as 16 on 8 cores took 14.8 ms a step, against 13.2 and 14.0 without. Those ranks stay in our session, unless a lease must find them.

## What the ranks lose, and what makes up for it

| Lost | Options | Chosen |
|---|---|---|
| Ctrl-C | | We send it to each rank's process group |
| Ctrl-Z | Passing SIGTSTP on does nothing, since the kernel drops it for an orphaned group | A handler sends SIGSTOP, stops us, and sends SIGCONT on waking |
| Job control for input | A process of another session can read our terminal even from the background, and so steals the shell's keys. Copying through a pipe swallows what is typed ahead, and `isatty` fails | Rank 0 stays in our session if its input is our terminal |
| SIGKILL to our group, as from `timeout -s KILL` | A parent-death signal would also kill the survivors of a dead agent, which are owed an error and the grace | A sweeper in its own session kills their groups after that time |

The sweeper's pipe moved the shared memory to descriptor 7, and two tests whose wrappers say `exec 7>` failed. Until then that had worked by luck.
The descriptors that ranks inherit now have numbers from 10 up.
