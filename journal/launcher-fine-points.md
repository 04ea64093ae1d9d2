# Fine points of the launcher

These are the corner cases of `sluice run` in full, as they stood when restarts had just been added. Few users meet them, so
[the page on launching](../docs/launching.md) gives only the rules. That page is kept up to date, and this record is not.

## Binding

`sluice run` cannot see an `OMP_NUM_THREADS` that only a wrapper script sets. In that case `MPI_Init` gives up the default
binding, if it has fewer processors than the variable asks for. That is too late for threads that exist already, and for
`OMP_PROC_BIND` and `OMP_PLACES`, which are applied when the program is loaded. Give `--bind-to none` with those.

A default binding is loose: a rank that keeps losing its core to another program moves away, and tries it again
after 50 ms, or up to two seconds if it stays busy. `--bind-to core` is firm. So is a binding that the program or a wrapper makes, unless it is the very
same as the default; give `--bind-to none` with such a wrapper.

The agent and the library's own threads may use the cores of all their machine's ranks. But with a rank on every core, the
threads that move a rank's data stay on that rank's core, so that they hold up no other rank. They stay there even while their rank
has left a busy core. The layout of cores
comes from hwloc, which is loaded only when it is needed. Where it is not installed, each hardware thread counts
as a core, and the machine as one NUMA node. Under another launcher, binding is that launcher's business.

## Hidden libraries

- A wrapper that clears the whole environment, as `env -i` does, hides those variables. Sluice's own library refuses to run
  alone behind such a wrapper, because it finds the launcher among its ancestors in `/proc`. A tool that a rank starts in
  that way after `MPI_Init` does run alone, also in the background. To recognise such tools, `MPI_Init` sets the limit on file locks, which Linux
  ignores, to a huge number.
- Behind such a wrapper, a program built against MPICH loads the system's. So until a job of several ranks has started,
  `sluice run` looks in `/proc` for a process that has another MPI library and no launcher's variables, whether or not it
  calls `MPI_Init`. If that is a rank's own process, the job fails at once. Below a script it may be a tool, so the job fails
  only if the rank then ends without having joined the job. On a host with many ranks these looks can miss
  a very short program, which matters only with `--no-mpi`.
- If a rank starts a separate tool that initialises another MPI, that tool fails, as it would under most
  launchers. Unset those variables for it.

`--library system` leaves the program's own MPICH in place and serves it PMI-1, in all three forms. It takes Sluice's own folder out of `LD_LIBRARY_PATH`, and its library out of `LD_AUDIT`.
A program that our `mpicc` has built still finds Sluice's library by itself.
Sluice then only starts the ranks and ends the job when one fails or a machine falls silent. MPICH
tells survivors nothing, so they use up the whole grace: give `--grace 0`.

## The join

With `--join HOST:PORT`, you start `sluice run` on every machine yourself. `HOST` is machine 0. It listens on `PORT`, and every machine listens for links on the first free port
above `PORT`: a firewall must pass `PORT` and `PORT+1`, and one more for each further machine on the
same host. Machines reach each other at the address from which they reached `HOST`. If `HOST` is
`localhost` or a loopback address, nothing listens anywhere else. A name is looked up until `--join-timeout`, and all
of its addresses are tried, those of IPv4 first. With a link-local IPv6 address, each machine names its
own interface, as in `[fe80::1%eth0]:7000`.

The timeout is for missing links only. One that is up but congested may stand still for [over five minutes](../docs/links.md#while-a-job-starts), as in a running job.
Machine 0 goes on with its lines until it has heard that all links are up, and leaves out "of at most" once the timeout has passed. The waits that they name are the last that it has heard of, and may be over.

Make the secret with `head -c 32 /dev/urandom | base64`. One of under 16 characters is refused. Blanks and line ends around it do not count. It never
travels and no rank sees it, and each job has a key of its own; see [security.md](../docs/security.md). A damaged call looks like one with another secret, so a machine
gives up only when machine 0 has turned eight of its calls away for that.

Machines must agree on the version, down to the sources that it was built from, and on `-n`, `--nodes` and the options that shape the protocol; one that
does not is told how it differs, and three seconds later the join fails everywhere unless a machine
that agrees has taken its place. A machine may be restarted until the job begins, and after that only with `--restarts`.
That also holds if it has lost power: machine 0 gives its place to the newcomer when the old process has not answered for 3 s.
If machine 0 is restarted, the others call it again. One that was cut off at that time joins only if you have named the job, since it could otherwise be the next of a series.

## Slurm

- **In a batch script or salloc's shell**, `sluice run -n 4096 PROGRAM` is the job's [front](../docs/launching.md#a-list-of-hosts), and reaches
  the allocation's nodes with one step of srun. Ranks are dealt evenly,
  whatever CPUs each node was given, and `SLURM_HOSTFILE`, `SLURM_DISTRIBUTION`, `SLURM_EXACT` and `SLURM_EXCLUSIVE` are dropped. Settings for one task,
  such as `--cpus-per-task` or `--hint`, do not confine a node's ranks, which still see their variables.
  A job of one machine is a step too, so that Slurm's signals reach it. It shares its node with other steps, and in a batch script it has the script's
  node and open files. `--local-nodes 1` runs a job within the script, as happens anyway on a node that has no `srun`.
- **Started by srun**, as in `srun --ntasks-per-node=1 sluice run -n 4096 PROGRAM`, it needs
  `SLUICE_SECRET` or `--secret-file`. Machine 0 is the step's first node, at its `NodeAddr`.

## Output and input

So that a prompt can be answered, what rank 0 has flushed is shown after 0.1 s even without a newline. Lines from other
ranks then wait up to 2 s for the end of that line, and after that begin a new one. This is turned off if one `sluice run`
has more ranks than half the hard limit on open files.

The first 4 KiB of a file, pipe or socket on standard input are used up only as far as rank 0 reads them, so a `while read` loop can start a job for
each line. Beyond that, and from a terminal, the front reads ahead. An error on standard input looks like its end to rank 0, so the run then exits with 1.

A rank that stops on an MPI error first prints `sluice: rank R: ERROR`. When all ranks make the same mistake, their copies
of that line would bury any other. So each `sluice run` passes on only the first of the lines on the ranks' standard error that
begin with `sluice: ` and differ in nothing but that rank. It remembers 256 different ones, and passes on all beyond those.
What the program itself prints, for example before `MPI_Abort`, is left as it is.

## Endings

A rank that crashes is named within a second, with its signal, even while it is still writing a core dump. It
is then left to finish the dump, however long that takes after the grace; Ctrl-C cuts it short. If a rank is a
wrapper script, the MPI program below it is watched too, so its crash is noticed although the script lives on. The
line can name that program's signal only on Linux 6.15 or later, and otherwise says that the rank "ended".

A program that is stopped below its wrapper fails the job after the usual 10 s, also before `MPI_Init` and after
`MPI_Finalize`. A rank whose last thread ends by `pthread_exit` exits with 0 within 2 s, although the library has
threads of its own.

If `sluice run` is itself the agent, and dies or is stopped for over 10 s, one of its ranks prints the
cause instead. A front prints every cause itself. If `sluice-output` is killed
too, an MPI program can still print 64 KiB while it handles its error. Any other process that prints then gets SIGPIPE, as
does a program that is past `MPI_Finalize`.

## Signals

If all ranks call `MPI_Finalize` and exit within the grace after SIGTERM, the exit code is theirs. Otherwise the job fails
with 143. Set `--grace` a little below the time that the scheduler allows, which in Slurm is `KillWait`. Before all ranks
have passed `MPI_Init`, SIGTERM fails the job at once, though the ranks still have the grace. If it comes after they have finished, a slow reader of their output has the grace, or a second if that is longer, once their filters have had theirs.

The program is known only once all ranks have passed `MPI_Init`. Until then, SIGUSR1 and SIGUSR2 go at once to a process that
has a handler for them, such as a script with a `trap`. They are also kept for the program, even from the join. It gets them after
`MPI_Init` as soon as it has a handler, or after 2 s. A wrapper whose program has exited gets them only if it has a handler.

## The report

The deputy also writes the report if machine 0 is only stopped or cut off, unless the file has changed since the job began.
Under another launcher, survivors of a failure wait at most 2 s for the report, and of descriptors only `/dev/stdout` and `/dev/stderr` can take it.

`%j` in the path stands for `--job-name`, or else for the scheduler's job id, or else for the time and a process id.
An earlier job's report is removed as the job starts, and the new one is synced to disk before it takes that name. In a folder like
`/tmp`, where another user could take the name meanwhile, a report with a null `exit_code` holds its place. A symbolic link at the
path is followed only if it is yours or root's; any other is replaced. A pipe, a device or a descriptor such as `/dev/stdout` is
written to, after all of the ranks' output. If the write blocks, a signal ends `sluice run` within 5 s, and a second one at once.

## More that the manual leaves out

- **Host lists** also take Open MPI's `cpu=`, `count=` and `max_slots=`. `variants` wrote three files (MPICH's, Open MPI's and PBS's form) in 11 ways each. 27 gave the same placement. The
  empty files and those with a bare CR for a line's end were refused, and none was misread. The login's variables that stay behind are such as `HOSTNAME` and `SSH_*`.
- **Under Slurm** the front also ignores `SLURM_EXACT` and `SLURM_EXCLUSIVE`, and settings for one task such as `--hint` do not confine a node's ranks. If srun is killed, the job fails. The ports follow from the numbers of the job
  and the step. When srun starts `sluice run`, machine 0 is the step's first node, at its `NodeAddr`.
- **If the front is killed** in the grace after SIGTERM, machine 0 writes the report.
- **In a join,** a link-local IPv6 address needs each machine's own interface, as in `[fe80::1%eth0]:7000`. The secret needs 16 characters. Jobs may follow each other on one port. A machine that is lost while the links open is
  noticed within 25 s, and the timeout does not apply to a link that is up but congested. If `HOST` is a loopback address, nothing listens anywhere else. Links that cannot ask by datagram must dial, which adds to congestion.
- **Binding** is also off by default if several machines of a `--join` are on one host. A wrapper's `OMP_NUM_THREADS` matters only with `OMP_PROC_BIND` or `OMP_PLACES`.
- **MPICH is replaced** by `LD_LIBRARY_PATH` and `LD_AUDIT`. A program for MPI 5's standard ABI is refused as it loads.
- **Output.** What rank 0 has flushed is shown after 0.1 s without a newline. The same MPI error of many ranks is printed once by each `sluice run`. After 10 s the wait for leftovers names one.
- **At a failure** a crash is named within a second, also below a wrapper, and Ctrl-C cuts a core dump short. A `sluice run` goes on trying to tell a neighbour for 10.9 s.
- **Signals.** A repeat within 0.4 s does not count because Slurm and `timeout` send SIGTERM twice. A kept SIGUSR1 or SIGUSR2 is delivered once the program has a handler, or 2 s after `MPI_Init`.
  SIGSTOP to the group misses the ranks, since they have sessions of their own unless they outnumber the cores.
