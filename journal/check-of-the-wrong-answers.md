# An independent check of the fixes for 0.2.0's wrong answers

A tester who wrote none of them reran the reproductions, reviewed [the changed tests](changed-tests.md#the-check-of-the-loaded-library), and used each fix as a user would. The host was at a load of 100 to 360 throughout.

## The reproductions, at `0e009bc2`

None of the 8 new wrong answers shows. Of the 142 older ones, the 10 that are known issues show, and no fixed one has come back. The 56 of Fortran, crashes and small faults ran just before the lease landed.
The older ones ran with `SLUICE_OUTPUT_IS_LOG=1`, which leaves their assertions as they were. One is outdated: a filter with `--restarts` into a file or pipe. Declared a log, its output repeats. As it is written, it is refused with 2 and prints nothing, which its own rule accepts.

## What was found

| Find | State |
|---|---|
| [Most components passed for a polymorphic argument](bugs/fortran-component-for-a-polymorphic-argument.md), and `w%z%re` in a main program without a name: wrong values with exit code 0 | fixed |
| [A static link took MPICH; Slurm's option for `srun` reached ssh](bugs/static-link-and-slurms-option.md) | fixed |
| [`2>&1 \| awk` counts twice](bugs/filter-behind-2-to-1-counts-twice.md), and was listed as fixed | open again |
| [A stopped `--join --restarts` names a lost machine](bugs/stopped-join-names-a-lost-machine.md), and was not listed | open |
| The changelog had no step for the range of ports, or for a dead `srun` | added |

The lead was a hashed name, and the plan was to look the hash up. A table of 43 calls, each run under plain gfortran too, showed that the hash was the rarest of six holes.
Our first new rule spared gfortran 16, since it copies an integer component. The same table showed that it passes a derived one as wrongly as 12.
CaNS, AxiSEM, SPECFEM3D and WaveQLab3D's solver still build. The other outside programs have no polymorphic variable, and were not built again.

## What held

| Try | Result |
|---|---|
| Over ssh without restarts, the front cut off for 130 s, or stopped for 130 s, with and without much output | 0 |
| The front stopped for 64 s, and a whole host for 9 s of those | 0 |
| The output's reader asleep for 70 s | 0 |
| Everything stopped for 55 s under `--silence-limit 60`, over ssh and with `--join` | 0 |
| A checkpoint of 50 s under `--grace 90`, also with the front killed after its SIGTERM | both ranks finish |
| Only a keeper stopped for 45 s | 75, as in 0.2.0 |
| SIGTERM to two joined machines, 1 or 1.7 s apart; 5 s apart with a checkpoint of 8 s | 0 |
| The same 5 s apart, with ranks that end at once | 75, as the manual says; with `--restarts`, 143 and no restart |
| 30 random legal programs on 2 to 7 ranks, each with 750 collectives: `MPI_ROOT`, intercommunicators, empty parts, nonblocking ones in flight at a barrier, persistent ones never started | 0 |
| One joined machine's reader asleep for 50 s, or a process left running there for 45 s, with and without `--restarts` | 0 on all, and whole output |
| Nine common values of MPICH's, Intel's and Open MPI's variables for ssh and ports, on three hosts | 0 |
| `mpicc -r` and then a link; `HYDRA_LAUNCHER=fork` without remote hosts | they work |

Each ran once. Not tried: the watch of `srun` and the stop of its wrappers, beyond the reproductions; a keeper whose file system hangs.
Open MPI's default list `ssh : rsh` is refused with its cure if a site exports it. Taking the first program that exists would be kinder.
The new test of cuts in one direction fails if pauses count from 0.2 s. Its network holds connections up both ways, and lets only datagrams pass in one.
