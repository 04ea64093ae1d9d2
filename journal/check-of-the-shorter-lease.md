# An independent check of the shorter lease

A tester who wrote none of [the changes to restarts](one-controller.md) tried them at `d371e627`, on a host at a load of 107 to 235.

## The reproductions

Of the 81 of wrong answers and lost jobs, 79 are right, the five new losses among them. They ran with `SLUICE_OUTPUT_IS_LOG=1`. The same two show as [before](check-of-the-wrong-answers.md):
the known issue of a collected filter, and the outdated filter with `--restarts`. Without that variable the second cannot be set up, since such a job is refused with 2.

## Fixed: a sound machine loses its seat

Take `--join --restarts 3` with four machines and one spare. Stop machines 0 and 3 and cut them off, and wake both after 55 to 62 s.
In 6 of 12 jobs `lost_machines` named the sound machine 2, and the spare took its seat, while 0 and 3 kept theirs. At `1a9e84fc` that happened in 0 of 11, and here in none of 3 with a freeze of 40 to 42 s.
The jobs finished rightly. But the manual says that survivors keep their ranks, and so their local files.

The first guess was the survey. But the restart came under a second after the waking, and a missed knock takes 2.5 s.
From reading alone: the woken keeper 0 plans before keeper 2 has called it again, and `is_any_machine_in_doubt` counts its own pause as the other's silence. `Regrouping::advance` did not reset `leading_since_` after a pause. [That was the cause](bugs/woken-keeper-unseats-a-sound-machine.md).

## What held

176 jobs ran a checked timestep on 3 to 32 machines in network namespaces, with a front and with `--join`. Each rank noted every 10 ms that it still ran. In most, the victim's ranks did not exit at their error.
No two attempts ran at once, no value was wrong, and no unfinished job exited with 0. Most rows ran once for each mode and victim.

| Try | Result |
|---|---|
| A cut, both ways or one way, while the survivors exit at once | the old rank ends by 22 s, and the restart comes at 23.6 to 24.9 s |
| A freeze that ends just as the next attempt begins | the old rank never runs again |
| A cut or freeze that heals after 19 to 24 s; one that heals for a second and returns; a cut that changes its direction | no overlap |
| A cut of 21 s, and then all but the rank stopped, with a front | the rank ends at 22.9 s and the restart comes at 24.4 s: the 1.5 s that the design leaves the kernel |
| A third of the machines and more split off, with the first doors among them; `--grace 30`; `--silence-limit 15` | no overlap |
| 31 faults of 9 to 9.5 s: cuts, freezes, a stopped front, a rack, after three losses, during a burst, at the job's end | only delay |
| Two faults of 9 s, 2 or 3 s apart (6 jobs) | only delay |
| A machine cut off in the last step, or frozen after `MPI_Finalize`, for 40 s | a further attempt finishes. Under `--join` that machine exits with 75, the others with 0 |
| Two losses with one spare | 75 with a front. `--join` waits, and finishes when they return |

A cut of 19 s between the front and one machine costs an attempt, and one of 17 s does not. Both are as at `1a9e84fc`.

## Not tried

Slurm beyond the reproductions, more than 32 machines or two ranks on each, frozen cgroups, clocks that stand still, SIGTERM during a fault, and ranks so large that the kernel needs over 1.5 s to stop them.
`spares_left` and NAT were tried only by their reproductions. No overlap was planted to see this check fail.
