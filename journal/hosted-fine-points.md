# Fine points of other launchers

This is a record of how a job starts and fails under `srun` or another MPI's `mpiexec`, in more detail than
[the manual](../docs/other-launchers.md) gives, as it stood when lanes had just been added. [other-launchers.md](other-launchers.md) and
[pmix.md](pmix.md) have the decisions.

With anything in `LD_AUDIT`, the loader leaves a program's libraries little room for thread-local storage. If they need more, our library
starts the program again before any of its code has run, with `glibc.rtld.optional_static_tls` added to `GLIBC_TUNABLES`. Set that yourself
if the loader still says "cannot allocate memory in static TLS block", as it may under Valgrind.

A task may run a launcher of its own, as the script of a task farm does. A program belongs to the nearest launcher above it, so
each of those starts a separate job. If the nearest is one that Sluice cannot join, `MPI_Init` fails. So it does anywhere below
`mpiexec -pmi-port`, until `PMI_PORT` is unset. A `sluice run` that another
launcher starts inside a step of Slurm's stays on its own machine.

Each task can run one MPI program. `MPI_Init` fails in a second one, and in a tool that a rank starts without a launcher. That
leaves the first program's job alone.

In `MPI_Init`, each machine's first rank starts the agent. The agents find each other through the launcher, and machine 0's hands out
[a fresh secret](../docs/security.md), so you need not give one.

Hosts cannot hear from each other until every rank has called `MPI_Init`. So until then each host watches its own ranks, and ends the
job if one crashes, or stays stopped for `SLUICE_SILENCE_LIMIT`. For that, each program starts a process named `sluice-sentinel` as it
loads the library, which ends before `MPI_Init` returns.

On a host where no rank has reached `MPI_Init`, [some losses](../journal/bugs/lost-rank-at-hosted-start.md) go unseen. So the other ranks
wait only for `SLUICE_JOIN_TIMEOUT`, which for this wait is 5 minutes unless you set it. Raise it if some ranks compute for longer before
`MPI_Init`. With `--kill-on-bad-exit`, `srun` ends the job at once at any crash. Leave that out if survivors need their grace.

**Network.** Agents listen on ports that the kernel picks; on loopback alone if the job is on one host.
The others try machine 0's addresses in turn, first the one that its host name stands for, and then use
the interface that reached it. `SLUICE_INTERFACE=ib0` chooses instead.

**Placement.** Blocks, cyclic, uneven and arbitrary placements all work, with the same bits from every
reduction. Only a job whose machines have over 63 different numbers of ranks is refused. Blocks are the
fastest, because collectives gather runs of consecutive ranks within a machine. Rank 0 is on machine 0;
the other machines are numbered from the fullest down.

The program itself never loads libpmix. Each rank runs a process named `sluice-pmix` for that, which ends before `MPI_Init` returns,
but for one on each machine.

Ranks with the same host name share a machine, or under `srun` those of the same Slurm node. Open MPI's `mpirun` kills the
job as soon as a rank fails, so survivors may not get their grace, and Sluice's line and report may be missing. It passes
variables to other hosts only if they are named with `-x`. In a small job it binds each rank to one core, which the machine's agent must
then share, so give it `--bind-to none` if there are cores to spare.

A rank or an agent that dies, or is stopped for longer than `SLUICE_SILENCE_LIMIT`, fails every survivor's calls, and the job
prints one `sluice: job-fatal error` line. It comes from machine 0, or from [its deputy](../docs/reference.md#the-report) if machine 0
was lost; so a cut between them gives two. If both of their agents are lost, it comes from a rank of machine 0. Agents kill the ranks that outstay `SLUICE_GRACE`, and
ranks kill an agent that has stopped. What differs from `sluice run`:

- **The line says only that a rank "ended".** The launcher knows by which signal, and says so.
- **The launcher may kill survivors** before they have handled their errors. `srun` does with `--kill-on-bad-exit`, and MPICH's `mpiexec`
  once it notices that a signal has ended a rank. Its `-disable-auto-cleanup` spares the other hosts. It then sends SIGUSR1 when a rank ends,
  which the library ignores unless the program has a handler. With that flag and several hosts, MPICH 5's `mpiexec`
  [can itself die of SIGPIPE](../journal/other-systems.md#still-open) in a very short job.
- **The launcher knows only its children's exit codes.** So a rank that exits with 0 in a failed job, or without `MPI_Finalize`, exits with 1 instead.
- **A wrapper such as `./migrate | tee log` hides that code.** The agent then aborts the job through the launcher once the grace is over, and
  `srun` exits with 137. Raise `SLUICE_GRACE` if your wrappers need longer to save a failed job's files. `srun` listens only while a task is
  left, so after a failure the agent traces one wrapper and holds it as it exits. A wrapper that cannot be traced is stopped instead, and
  may never run its last commands.
- **A signal to every process kills a filter such as `tee`.** If the program has a handler for SIGTERM, SIGUSR1 or SIGUSR2, a line says so, and
  SIGPIPE spares it for `SLUICE_GRACE`. If it calls `exit(0)` meanwhile, it exits with 141.
- **An agent's death takes 11 to 22 s to be announced** in a job of several machines, and a lasting stop over 20 s. Its own ranks get their
  error only after that. A raised silence limit adds as much.
- **The job ends at `MPI_Finalize`.** The report does not know of a later exit code, and the ranks' own children are left to the launcher.
- **Nothing watches the launcher.** If it dies and the ranks survive, the job runs on.
