# Readers, long results, carriers and nudges together

**The question.** Each was timed by its author, mostly on a few cases and before the others had merged. What do they give together, and what do they cost elsewhere?
All figures are of `4ac9f223`, on idle virtual hosts with 32 cores of an AMD EPYC, from `bench/driver/compare.py --quick --repeats 1 --brief` in alternating turns.

## Against MPICH 4

Three turns, with MPICH's first setting, which was [its best](many-senders-on-one-host.md) for the intake. No other peer was run, so a ratio may flatter us.

| Case | Sluice, ms a step | MPICH | Ratio in each turn | Target |
|---|---|---|---|---|
| `intake-64-8k` | 27.9 | 39.1 | 1.47, 1.39, 1.40 | 2.0 |
| `intake-255-8k` | 32.0 | 35.2 | 1.09, 1.09, 1.14 | 2.0 |
| `intake-64-100k` | 29.9 | 27.5 | 0.92, 0.83, 0.95 | 1.5 |
| `intake-64-1m` | 34.4 | 28.2 | 0.80, 0.81, 0.83 | 1.5 |
| `intake-64-tail` | 31.2 | 38.1 | 1.23, 1.18, 1.23 | 2.0 |
| `intake-64-wide` | 33.7 | 30.4 | 0.88, 1.09, 0.90 | 2.0 |
| `intake-64-compute` | 47.8 | 39.2 | 0.82, 0.86, 0.79 | 1.1 |
| `intake-64-four` | 47.9 | 24.1 | 0.51, 0.50, 0.52 | |
| `intake-64-by-rank` | 23.8 | 385 | Open MPI is the peer to beat here, and once took 36 | |
| `stencil-4-light` | 0.356 | 0.404 | 1.15, 0.99, 0.99 | 0.95 |
| `stencil-4-wave-32` | 0.300 | 0.256 | 0.85, 0.86, 0.90 | 0.95 |
| `stencil-16-light` | 0.624 | 0.502 | 0.80, 0.70, 0.86 | 0.95 |
| `stencil-16-wave-32` | 0.414 | 0.296 | 0.73, 0.72, 0.71 | 0.95 |
| `stencil-threads` | 0.854 | 0.748 | 0.93, 0.88, 0.84 | 1.0 |

**Our p99 step is worse than MPICH's in every turn of every intake case but the one by rank:** 48 to 62 ms against 43 to 47 with 8 KiB from 64 machines.
[The readers' own series](reader-threads.md) gave 1.37 from 255 machines. Our time was the same there, and MPICH's was 44 ms, so we publish the lower ratio.

## Against `1a9e84fc`

Medians and ranges of four turns, in ms a step. The hypervisor disturbed the first two.

| Case | `1a9e84fc` | Now |
|---|---|---|
| `main-32-flood` | 20.2 (18.8 to 21.4) | 20.1 (19.4 to 22.2) |
| `main-32-flood-mixed` | 23.1 (21.3 to 23.5) | 21.3 (19.0 to 23.1) |
| `main-32-defaults` | 1.11 (1.04 to 1.18) | 1.04 (0.99 to 1.15) |
| `main-32-small-halos` | 0.47 (0.44 to 0.55) | 0.48 (0.40 to 0.60) |
| `main-32-128k-halos` | 0.95 (0.79 to 1.68) | 0.88 (0.79 to 1.02) |
| `main-32-large-halos` | 7.7 (7.1 to 10.7) | 8.1 (6.9 to 10.8) |
| `main-16-tcp` | 1.07 (0.99 to 1.12) | 1.02 (1.01 to 1.20) |
| `main-512` | 22.8 (21.5 to 26.6) | 23.0 (21.0 to 28.7) |
| `main-32-busy-defaults` | 1.89 (1.72 to 2.00) | **2.10** (1.90 to 2.17) |
| `main-32-busy-light` | 0.99 (0.94 to 1.55) | **1.16** (0.98 to 1.25) |

## Two costs that are not mended

**A busy host is 11 to 17% slower,** in four of four turns of the default job and three of the light one. `--readers off` did not cure it in three noisy turns.
[Carriers](carriers.md) are the suspect, since [a tester](check-of-the-timestep.md) saw lone sums take twice as long on a crowded host. That is not shown.

**Readers cost four collectors a seventh.** Those share two machines of four ranks each, so half of the cores are collectors' own. Three turns, in ms a step:

| Case | `--readers auto` | `off` |
|---|---|---|
| `intake-64-two`, on one machine of eight ranks | 31.1, 30.2, 28.1 | 57.5, 51.5, 56.8 |
| `intake-64-four` | 51.4, 49.3, 55.2 | 44.2, 43.8, 47.8 |

So `auto` is wrong there, but most of that case's gap to MPICH has another cause. It has not been profiled, and it is now the worst case of the intake.
