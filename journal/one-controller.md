# Towards one controller for a job

## The problem

At `1a9e84fc` restarts worked for one cleanly lost machine. A job with enough spares still ended if it lost its first rack, a rack's data switch, or often one card.
Four classes decide how a job ends (`Coordinator`, `Regrouping` with `Peer`, `NodeSupervisor`, `HostedSupervisor`), and restarts are written twice. Each of the two old simulators knew one mode, one victim at a time and one network.
The join's copied by hand how keepers call each other, with a shorter patience than the real code, and so hid that this was the bug.

## The design

One `Controller` in `protocol/job`, with no I/O. Its states are gathering, running, ending, fencing and done. Keepers report and obey. It runs in the front, or under `--join --restarts` in the lowest live keeper, with the tickets and overlapping rosters of `Regrouping` for the hand-over.
A wrong hand-over lets two attempts write at once, so the simulator came first. Then each decision moves into a class that both modes use, until `Coordinator` and `Regrouping` differ only in the hand-over.

**That class does not exist yet,** and `src/launch` with `protocol/job` has grown to 19,600 lines where the target is 16,000. These parts of it do:

| Part | Decides | Used by |
|---|---|---|
| `Survey` | who gets a seat in the next attempt | both modes |
| `Spares` | how many are left, and when one is lost | both modes |
| `Calls` | which doors a keeper calls at | `--join`; it was in `PeerNetwork` |
| `Lease` | when a keeper's ranks must be dead | a front's keepers; it was partly in `Keeper` |

## The simulator

`tests/unit/protocol/job/simulated_hosts.h` models hosts with two networks, agents, ranks and the fuse. `simulated_front.h` and `simulated_peers.h` only carry messages between the shipped classes.
A seed draws up to 17 machines and up to six faults of 14 kinds. Each strikes one host or a run of them, a third of the time from machine 0 on, for under 10 s, for 12 to 112 s, or for good.

It checks that no two attempts run at once, that no unfinished job exits with 0, that lone short faults are only delay, that no job fails with a spare for each loss and a restart for each fault,
that a single fault costs no sound machine its seat, and that a front asks for no rerun while old ranks could run. Four planted bugs show that it would notice.

It does not run `Attempt`, `NodeSupervisor`, `Uplink`, the kept signals or the time limit. It has no plain `--join`, no slow host and no full disk, and its agents are a model.

| It found | Fix |
|---|---|
| A front without a spare exited with 75 while the ranks of a keeper that had been killed and replaced could still run | It waits for their lease first |
| So it did for a frozen host, if another host shut down in the last attempt | It waits whenever the outcome may yet become 75 |
| A keeper that is heard, but hears nothing, was given a seat | No answer to a survey counts as being cut off |
| A card that healed during a survey made its accuser's misses look like a broken path | An accuser that has reached nobody is the one to go |
| My survey ignored the evidence when two sides were equally large | Either side will do, if it has enough keepers |

## Whom a keeper calls

A keeper tried the doors of keepers 0 to S in turn, for 9 s each. After three losses a cut of 7 s used up its lease, and a lost first rack was never got past.

| Option | Why not |
|---|---|
| Skip the known losses | A rack is lost before anybody knows of it. And a rebooted keeper 0 only listens, so somebody must call it |
| Call all doors at once | 256 keepers make 8,000 handshakes when only keeper 0 is lost |
| **Waves of 1, 2, 4 ... doors, 250 ms apart** | Chosen. No call waits for another, so a known loss costs nothing. Only the lowest keeper goes on calling below itself |

A keeper no longer drops a door that answers in order to try a lower one. A finished job's keepers wait 17 s for a spare, and not 3 s more for each door.

## Blame from all the evidence

The first verdict was believed, though it often comes from the machine that is cut off. A machine that still answered its launcher was replaced only when it had been blamed twice, and one in each attempt.

I first meant to pool the agents' verdicts. But an agent adopts the first failure that it hears of and judges no further, and no agent knows whether a spare stands in the dead rack.
So after a failure that blames a machine, each keeper knocks at the link ports of the keepers 1, 2, 4 ... places after it, and the accuser at the accused. All outside the largest connected side are replaced together.
That takes milliseconds if all answer, and 2.5 s otherwise. A knock never completes its call, so the next agent finds nothing in its backlog.

If neither the accuser nor the accused is cut off, the fault that a survey has found may be short, and must last for 11 s before it costs a seat. With too few spares the old rule decides.
A path that passes short packets and drops long ones still needs two failures.

## The wait under `--join`

The survivors counted the lease from the failure, since a lost keeper might have been backed until then: 20 s and then 33, or 43 if several were missing.
But backing reaches a missing keeper only from one that is present, and dates from no later than that one last heard it. So each keeper now stops passing it on after a failure, and reports when it had last heard whom.
The old rule stays for keepers that have been started afresh.

## The shorter lease

The lease was the detection, 20 s, and 10 s of grace, and the restart came 5 s after its end. Where a restart waits for it, it is now 22 s, and the restart comes 2.5 s later. The fuse blows after one of those seconds.

- A stamp may be a second old when the cut comes, so 21 s would kill some ranks before their error.
- **It costs tolerance.** A front that is stopped or out of reach for 22 s now costs an attempt, and the kernel has 1.5 s to kill ranks where it had 4.
- Jobs without restarts keep 30 s, since nothing waits but exit code 75. Signs for reruns go by that term too.
- Under `--join` the survivors' own lease stops at the failure, so it is at least 12 s and the grace. With half as many spares as machines or more, the survivors may be too few to back each other. Their lease then ends with the lost machine's, and 22 s would leave them 2 s of grace. So such jobs keep 30 s.

## Figures

Seconds from the fault to the next timestep, with one restart allowed. The machines were network namespaces with one rank each, and packets to a lost one vanished. Ranks exited at their error; one that uses its grace adds up to 6 s.
These are single runs on a host of 32 cores at a load of 75 to 425. A dash was not measured.

| Fault | Machines | Launch | `1a9e84fc` | Waves, survey and the wait under `--join` | And the shorter lease | Target |
|---|---|---|---|---|---|---|
| power loss of one | 8 | front | 34.7 | - | 24.2 | 25 |
| | 8 | `--join` | 53.3 | 33.0 | 24.4 | 25 |
| | 256 | `--join` | - | - | 26.0 | 25, missed |
| a freeze or a cut of one | 8 | either | - | - | 24.2 to 24.4 | 25 |
| power loss of the first eighth | 32 | front | - | - | 24.7 | 25 |
| | 32 | `--join` | 63.4 | 33.8 | 25.2 | 25, missed |
| | 256 | front; `--join` | - | - | 25.8; 26.3 | 25, missed |
| all processes of one are killed | 8 | front | - | - | 24.3 | 15, missed |
| | 8 | `--join` | 44.4 | 32.9 | 24.3 | 15, missed |
| one data card | 8 | either | fails | 26.7 | 26.7 with a front | 30 |
| one path | 8 | either | fails | 26.5 | - | |
| the data switch of an eighth | 32 | either | fails | 26.8 | 26.7 under `--join` | 30 |
| | 256 | either | - | - | 28.0 | 30 |

Of the 26.7 s, 20 are the detection, 4 the agents' stay after the failure, and 2.5 the knocks.
No figure is from Slurm.

With the shorter lease, 220,000 seeds ran in each mode, and no two attempts ran at once and no unfinished job succeeded. Two seeds cost a sound machine its seat, which is mended. The target was a million.
A reviewer then found that jobs which lose all their machines were not judged. With that mended, 2 of 100,000 seeds with a front fail, 27299 and 53135: a job of one machine has no survey, so a spare that is heard but hears nothing gets the seat and costs a restart.
The 200 seeded jobs of `make test-restarts` passed on real processes, with local nodes and `--join`.


## What remains, in order

1. **One class for the time limit and the signals.** `keep_time_limit` still exists four times. Sharing only the clock would save ten lines and leave four deciders. The controller should order the stop, and an agent keep only a deadline for when it is out of touch. The kept signals (`Front::on_user_signal`, `Regrouping::owed_signals`) are the largest part that is written twice.
2. **Make `Attempt` a class without I/O,** and run it in the simulator in place of `Hosts::fail` and `keep_lease`. Add the time limit, SIGUSR1 and a plain `--join` to the scenarios.
3. **Host `Coordinator` in the lowest keeper,** feed it standings, and cut `Regrouping` down to tickets, plans and backing. Then run it in the user's process for one machine and a plain `--join`, and take the tests of the mode out of `NodeSupervisor`.
4. **Do not wait for ranks that are proven dead.** A sweeper outlives a killed keeper, and could say so with the job's key. That is worth 13 s.
5. **Drains, evictions without using up `--restarts`, reading the host file again, waiting for a rack that reboots,** and `sluice stop`.
6. **Survey jobs of one machine too,** with no targets, and pool the stop records of a `--join` after a failure, so that SIGTERM to all names no lost machine.
7. **Begin the survey when a link first stalls.** The agents stay 4 s after a failure to tell a neighbour that is cut off, and the knocks begin only then.
