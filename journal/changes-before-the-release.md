# Changes before `bd9037a`

The changelog as it stood at the first release.

## Since `1c29f27`

Each of these bugs has an entry in [journal/bugs/](bugs/).

### Behaviour, formats and speeds that have changed

- A machine that loses power, freezes or stays cut off is reported after 20 to 23 s, and not 11. A cut of over 11.5 s that heals is
  survived where [it cannot be told](../docs/limits.md#failure) from short faults or congestion. A failed job's machines wait up to 10 s for a
  neighbour that is out of reach, and not 4. The links' frames, pongs and greetings have new flags, and a hello may follow padding.
- Under another launcher, the ranks of a stopped agent get their error after 21 s, and not 12, so that the other machines can tell the cause first. So do those of a dead first agent among more than two, and of one that was silent before it died.
- That wait for a neighbour is not cut short by `--grace`, which ends only the ranks and their children. After a job that went well, a machine says goodbye
  to its parent with a new record, and exits a round trip later.
- A machine that is lost or cut off while the links come up is reported within 25 s, and not at `--join-timeout`. For that, machine 0 has a link to every
  machine during a start that takes over 5 s, and a silence of 20 s on one of those ends the start. It does without them if its limit on open files is [too low](bugs/few-descriptors-hide-a-loss-in-the-start.md).
- The join takes about 40 ms and a round trip longer, in which machine 0 names its launch. A machine that has missed its job during a cut now fails, instead of joining the next job on that port. To tell that from a restart of machine 0, launches
  leave notes in the user's kernel keyring, which expire by themselves and keep out of the last quarter of its quota. Where there is none, as in many containers, a machine that has missed such a restart fails too, unless that host has rebooted.
- Machine 0 drops a call on which the join's answer has been held up for 4 s, and the other machine calls again. So short cuts at that moment no longer add up and end the job.
- Machine 0 no longer falls silent in a start whose links are up, but whose word of that is held up by congestion. Its line every 15 s names no limit once `--join-timeout` has passed.
- A machine sends no status digest while its last one is undelivered. They no longer choke a slow cable, but the metrics then have fewer samples.
- A cut is timed between the last packet of any kind before it and the first after it. So a queue beside a short cut ends fewer healthy jobs, and a long one-way cut is survived if its pings stop for 5 s.
- An agent that gets no processor for up to 20 s no longer ends a job of several machines. A rank in a PID namespace of its own waits 20 s for a silent agent, and not 11.
- A damaged packet in the join no longer passes for a wrong secret. A machine that does have another secret says so after eight calls, which take half a second in a small job and under 2 s with 1,000 machines. If machine 0 leaves before then, it says so at its `--join-timeout`.
- A machine's own pauses, up to 10 s, do not count towards the 10.9 s for which a peer may refuse its connections. A lasting refusal is told that much later.
- A path that drops long packets behind a queue that other people's traffic keeps full, behind a firewall that limits bursts of UDP, or with half of its other packets lost, is reported after up to five minutes, and not 17 s. One that
  drops all of TCP is reported after 20 s, and not 17. A link that stands still sends bursts of new datagrams, about 4 KB a second.
- A cut that heals is reported up to a second after its end. It is survived if a short cut elsewhere began or ended with it, of which machines
  tell each other in a new record.
- If a recovery's two roots decide differently, the report names only what the earlier one fenced, unless a slow network hides the order.
- The libraries no longer call a program's own `operator new` and `delete`. For that each holds about 1 MB of libstdc++, and building them needs `libstdc++.a`.
- Under `mpi_f08`, `mpifort` refuses a scalar `type(c_ptr)` as a buffer, which used to stand for its target. With 8 of `MPI_BYTE` or 1 of `MPI_AINT` it stands for the pointer, as the standard says.
- CMake's FindMPI understands the compiler wrappers of a Sluice whose path has spaces.
- A Fortran call on a dummy argument that is a polymorphic pointer moves whole elements, as it does for other polymorphic arrays. It used to move only their declared parts.
- A nonblocking Fortran send of `transpose(a)` sends a copy. `mpifort` makes such a buffer, and an inlined `matmul`, a temporary like any other, which a persistent call refuses.
- A recovery's `stall` in the report has a new `kind`, `alert`: the alert from that machine was slow to reach a root, which need not be that machine's fault.
- A root that overflows while it is cut off is named as the recovery's `stall`, where one of its children was.
- A stray `memset` over a ring's counters in the shared memory ends the job with a line that says so. It could hang the job, or get a sound rank blamed.
- Machines, or a library and a launcher, that were built from different sources refuse each other, and say so.
- A collective's messages bear a stamp of its root, its lengths and the communicator's earlier calls, so ranks that disagree get an error where they
  could get wrong data. If only some ranks were refused, for their arguments or with `MPI_ERR_NO_MEM`, they can no longer call again: that call fails.
  The same holds for the start of a persistent collective.
- Each rank holds 120 KiB of its heap spare, so that a full heap seldom refuses a collective.
- On x86, a rank no longer uses an OpenSSL that its program has loaded. Tags for its longer datagrams then take about three times as long.
- Nor does it load OpenSSL under `ulimit -v`, at a thread level above `MPI_THREAD_SINGLE`, or on another thread than that of `MPI_Init`, at the same cost. The threads that watch a rank's sockets have stacks of 256 KiB.
- A recovery waits up to 25 ms longer before it fences a machine for its links with others that have just woken.
- A collective read or write for which one rank has no memory fails on all ranks, or ends the job if they were exchanging its data. The
  others used to take that rank's next call for it. The same now holds for `MPI_File_open`, new hints and `MPI_File_set_atomicity`.
- In Fortran, a file call whose array section is refused reports that to the file's handler, and on all ranks if it is collective.
- With libfabric's providers `net` and `tcp`, a rank hangs up on callers beyond two for each rank, or a sixteenth of `ulimit -n`, at each port.
  With any provider, a rank that gets a stranger's message closes its endpoints and goes on over TCP.
- With `--bulk libfabric` a sender exposes a copy of each piece, which costs up to 16 MiB a rank. A stranger on the fabric can no
  longer reach the program's buffers.
- `MPI_File_close` waits for the disk, and reports data that did not get there. After a two-phase write, `MPI_File_sync` waits for
  all of the file's ranks. Once a sync has failed, later ones and the close fail too.
- The hint `romio_ds_write` is ignored, so writes of many short pieces that used it are 2 to 35 times slower.
- Atomic mode needs a folder that can be written, for a hidden file. Short atomic writes take about twice as long, and short
  accesses that compete for one lock, as the `_shared` calls do, 3 to 5 times as long.
- `MPI_File_open` fails if the ranks get different files, unless they only read copies and those are not on NFS. It starts again if
  the file is replaced meanwhile. It syncs the folder of a file that it creates, and across machines it holds a lock for a moment.
- The `_shared` calls work where locks hold on one machine only. The retry of one that failed fills its place, even if other ranks have
  gone on. From the first such call until the close, the file has an extended attribute. Where it cannot, as on NFS, FUSE and overlays, every open
  by several ranks makes an empty hidden file, which a job that is killed leaves behind. On file systems of unknown kinds each `_shared` call syncs that file.
- If a file refuses that attribute after its open, its folder gets it, or else a read lock. The first `_shared` call fails if that lock is needed on Lustre or GPFS or beside somebody else's,
  or if the folder has been replaced or made unreadable since the open.
- `sluice run` waits for processes that outlive a rank and hold its output. If it has to kill one that stays idle, it exits with 1.
  Any other that is at work gets 10 s, and then the same. Output to a closed standard output also gives 1.
- A launcher below another one starts a separate job, where its ranks could join the outer one. Under PMIx, a second MPI program in
  a task is refused, as under other launchers, unless the job has only that task. It used to work most of the time.
- In an allocation, a slow reader may cause a further step, `sluice-input`, while rank 0 has read less than 4 KiB of its input.
- A subarray with no elements may start beyond its array.
- A job of several ranks fails if a rank's program has another MPI library and a cleared environment.
- In a program that prints through a filter, the library handles SIGPIPE unless the program has chosen otherwise.
- An earlier report is removed when a job starts. In a folder like `/tmp` a placeholder takes its place.
- SIGUSR1 and SIGUSR2 before `MPI_Init` are kept for the program, and no longer kill a process that has no handler for them then.
- Strangers hold at most 256 sockets of an agent, at both of its ports together. In a join of more machines than that, some may have to call twice.
- `MPI_Init` sets the soft limit on file locks, which Linux ignores, to a huge number. By it a rank's tools are recognised.
- Under another launcher, a program that handles SIGTERM, SIGUSR1 or SIGUSR2 outlives the reader of its output for the grace, and then gets SIGPIPE. The job fails even if a wrapper hides that.
- `sluice run` exits with 1 if a filter that outlives its rank, as in `> >(gzip > out.gz)`, is killed or fails.
- The machines of a `--join` job must run the same commands, word for word. Where they differ on
  purpose, even in a wrapper, the program's folder or a machine's own number or host name, give them the same `--job-name`. The join's messages have changed.
- Machines that srun starts must run the same commands too, unless they are given `--job-name`. A job of one machine opens the port of `--join`, for `sluice status`.
- In salloc's shell a job of one machine runs on a node, through srun, and no longer on the login host. In an allocation `sluice run` leaves unread
  input to the script, ignores `SLURM_HOSTFILE`, gives up a frozen machine once another has left, and exits with 1 and not 137 if an agent or srun is killed.
- `MPI_Alltoallv` and `MPI_Alltoallw` send a message for an empty block too, so a sparse one is as slow as a dense one of short blocks.
  Scans and long reductions compare their ranks' lengths, which takes a short allreduce.
- Gathers, scatters, allgathers, `MPI_Reduce` and `MPI_Reduce_scatter` accept one buffer for input and output. They used to refuse them on some ranks only.
- Each rank has 8 MiB more of address space, in which collectives run when the heap has nothing left.
- Under another launcher, `_exit(0)` or `quick_exit(0)` in a failed job or without `MPI_Finalize` gives 1, also in a library that is loaded after `MPI_Init`.
- Under a PMI launcher, a program that fails before `MPI_Init` removes an earlier report of success, even if its wrapper forgives it.
- Under another launcher, a rank prints the job-fatal line if the first two agents are lost, and the ranks of a dead agent fail after about 22 s if the silence limit is off.
- Under a PMIx launcher, `MPI_Init` also sets the limit on file locks of the task's scripts, by which a second program is refused.
- `sluice run` exits with 1 if a background filter of an MPI program's output is killed, or is `gzip` or the like and fails, even if the wrapper has collected it.
- As a container's first process, `sluice run` ends at SIGTERM, Ctrl-C or SIGHUP during the join. It used to miss them.
- `--library system` takes Sluice out of the ranks' `LD_LIBRARY_PATH` and `LD_AUDIT`. With either, the program used to run on Sluice's library.
- In an allocation, `SLURM_EXACT` and `SLURM_EXCLUSIVE` are dropped. They used to keep the job from starting.
- In an allocation, an error on standard input gives exit code 1, and a signal whose step fails is sent again. A first SIGTERM after the ranks have finished leaves a slow reader the grace.
- Such a SIGTERM leaves the reader at least a second, and counts even if a rank has left a filter or a helper behind.
- In an allocation, `--report` may name any descriptor, and a machine that fails before the join ends the others within seconds. Under another launcher, `SLUICE_REPORT=/dev/fd/N` is refused for N above 2.
- `sluice run` fails if an MPI program that its wrapper has left in the background aborts, or does not reach `MPI_Finalize`.
- In an allocation, a job whose machines have all been stopped fails after about 18 s and the grace. Where Slurm allows no further step, `sluice run` holds up to 256 MiB of each output stream to keep rank 0's input flowing.
- Until a job has started, `sluice run` looks for other MPI libraries every 5 ms, and not ever more rarely. In a job without MPI that takes up to a twentieth of a processor.
- Under another launcher, ranks wait 30 minutes for each other to reach `MPI_Init`, and not 60 s. A process named `sluice-sentinel` watches
  each until then, and ends the job if it crashes, fails or stays stopped.
- The recipe for other launchers also sets `LD_AUDIT`. Without it, a program with an `RPATH` to MPICH silently stays on MPICH.
- Fortran has modules, an `mpif.h` and a `libmpichfort` of Sluice's own, so building Sluice needs `gfortran`, and using Fortran no
  longer needs MPICH. `MPI_SUBARRAYS_SUPPORTED` is now false, and a nonblocking receive into `points%x` is an error.
  [docs/mpi.md](../docs/fortran.md#array-sections) has the rules. The `mpi` module checks the arguments of more calls.
  Under `mpif.h`, and in binaries that were built against MPICH, a
  nonblocking call on a strided section mostly ends the job where it used to lose data. That costs about 50 ns for each request.
  `mpifort`, and a build that takes its options as CMake's FindMPI does, [reads each source twice](../docs/fortran.md#gfortrans-traps).
  It mends calls on associate names, sections of pointers and C pointers, and refuses those that would lose their data. It mostly adds `-fno-inline-arg-packing`,
  which costs about 6 ns in each call that may have to copy an array, and `-fno-stack-arrays`, which undoes that part of `-Ofast`.
  A nonblocking call sends a copy of up to 64 KiB from the stack, which costs up to 3 microseconds, so `MPI_Isend(rank + 1, ...)` is safe.
  `mpifort` also links
  `-lsluice-packing -lsluice-stubs`, so configure a CMake project afresh, and add those to a link line that was written by hand.
- Under `ulimit -v`, the threads that start after `MPI_Init` share one heap of the C library, unless `MALLOC_ARENA_MAX` is set.
  A job could fail under a higher limit than one under which it ran.
- The main job, with 32 ranks as 4 nodes of one host, ran at 0.96 times the speed of `1c29f27`. That is the ratio of the medians of seven
  alternating runs at `c621255`, and lies within their spread.

### Fixed

- `sluice status --watch --join` took a lost network for the job's end. A line that `sluice run` could not write could kill it, or with
  `--local-nodes` fail a job that had finished after SIGTERM.
- A healthy job is no longer ended by short faults of two machines that overlap, by a short fault during congestion, or by severe
  congestion, which Sluice's own pings and dials made worse, except in the cases that [the known issues](../docs/known-issues.md) name. A raised `--silence-limit` also holds at a job's end.
- The error no longer takes over 30 s when a stopped machine has a backlog, when a path drops long packets beside congestion or drops the
  news itself, or when the machine that should notice pauses, again except in the cases that the known issues name.
- MPI-IO lost data without an error: at a close or a sync, through the hints `romio_ds_write` and `romio_no_indep_rw`, in
  `MPI_File_preallocate` and `MPI_File_open` on NFS, and at the shared pointer with links or threads. A shared pointer that the file
  system has split is now an error, and a failed read or write puts its file pointer back.
- More programs that work on MPICH work here: with `MPI_PROC_NULL` in a graph, arrays of size 0, negative colours, empty messages of
  `MPI_DATATYPE_NULL`, `NFS:` in capitals, an error handler that throws, or a fallback from `MPI_Session_init`.
- In atomic mode, no read or size comes from half of a write, even if the writer dies.
- A file call no longer waits for ever behind busy readers, a failed unlock, the program's own `lockf`, or another user's lock on
  the shared pointer's file.
- Fortran programs got wrong answers for array sections and pointers to components, for the indices from `MPI_Waitany` and its kin,
  for `MPI_IN_PLACE` in libraries loaded by `dlopen`, and for `MPI_Aint_add` under `mpif.h`.
  `MPI_Alltoallw` and `MPI_Neighbor_alltoallw` could end the job.
- Messages could be lost or altered by `MPI_Improbe`, by a cancel during another thread's `MPI_Waitall`, and by a cancel of
  `MPI_Ibsend` that came too late. A send that failed with `MPI_ERR_NO_MEM` could still arrive.
- `MPI_Finalize` now completes receives whose requests were freed. That takes a round trip, and new kinds of packet.
- `MPI_Bsend` fails only if the messages that have not been received exceed the attached buffer, and takes far less heap.
- A wait no longer needs the receiver after a late cancel, if the send is buffered or its copy fits under the send limit. A loop
  that starts and cancels receives sees its messages, also past a full pool.
- A rank crashed if its heap was full while it waited for a send or its agent was late, or if its program cleaned up OpenSSL during
  the rank's first use of that, or if memory ran out in that use.
- `MPI_Comm_disconnect` works within a job, and `MPI_Sendrecv_replace` returns an error if it finds no memory.
- `sluice run` killed output filters such as `> >(gzip > f)` at the end of a good job, and killed ranks that were still saving
  when another returned a code above 128 after `MPI_Finalize`.
- A signal to every process lost the checkpoint of a program that had a wrapper or a filter. Signals missed a program in a
  PID namespace of its own, or below a wrapper under a low `ulimit -n`, and SIGUSR1 and SIGUSR2 were dropped during the join.
- A job whose filter was killed by a signal to every process, or after an interrupt during the report, could exit with 0.
- With `--library system`, SIGTERM failed a job that finished within its grace, and SIGUSR1 killed a wrapper.
- In a Slurm allocation, SIGTERM to `sluice run` killed the ranks at once, a full disk went unnoticed, and long lines were mixed.
- The report could contradict the exit code, be overwritten on `/dev/stdout`, block all signals, or be misused by another user.
- The build's `sluice check` loaded libraries from the working directory.
- `sluice run` could wait for ever on a stopped local agent, fork without end under a very low `ulimit -n`, or leave ranks behind
  when it was killed. A suspended job under another launcher could fail without a line.
- After one rank's truncation, refused call or lack of memory, collectives could succeed with missing or wrong data. Long reductions of
  different lengths could succeed too. A collective without memory aborted, and so could a user's operation that assigns whole structs.
- Threads that made communicators at once could get each other's partners, and the order of `MPI_Intercomm_merge` could follow the placement.
- A job no longer hangs if a program is stopped below a wrapper script before `MPI_Init` or in `MPI_Finalize`, or if a rank's
  last thread calls `pthread_exit`.
- A healthy job is no longer ended because a rank, or the agent of a single machine, is short of processor time; because a rank
  has a time namespace and no `/proc`; or by `--on-deadlock abort` while a thread is in a signal handler.
- Under another launcher, a failed job no longer exits with 0 behind `| tee log`, or because its ranks return 0. A rank that stops or dies in
  `MPI_Finalize` fails the job, and no rank returns from that call before the report is written.
- `mpifort` also mends a section of a pointer to a component in a call that ends a labelled loop, passes a procedure, is on a long line or one of OpenMP's, or has a name with `$`, and one such as `shots(order(k))%p(2:)`.
- With `-fno-underscoring`, a Fortran program's `MPI_IN_PLACE` and its other markers were taken for data. So was the `MPI_IN_PLACE` of `mpif.h` with `-fdefault-integer-8`.
- A Fortran program with an `RPATH`, or one that asks for `libmpifort.so.12`, gets Sluice's Fortran library and not MPICH's.
- Our `mpiexec` obeys `-genv SLUICE_POOL 1M` and its kin.
- Under another launcher the job's secret no longer passes through that launcher in the clear.
- Below a wrapper that clears the environment and closes the descriptors, `MPI_Init` fails, where each rank used to run as a job of its own.
- Some senders starved at a collector whose pool was full, if they were slow or it received several tags in turn from any source.
- On a link that is slower than the program, an endless stream of messages kept back large messages and cancels to the same
  rank, and messages to other machines.
- With `--bulk libfabric` on the providers `net` and `tcp`, a rank with hundreds of peers ran out of descriptors. Later peers
  now take the TCP path.
- A machine that was lost while the ranks had yet to call `MPI_Init` was noticed only at `--join-timeout`. The limit on silence
  now holds as soon as all links are up.
- With a low `ulimit -n`, a short cut could end a healthy job, because unanswered dials used up the agent's descriptors.
- Polling thousands of tags with `MPI_Iprobe` past a full pool could take a very long time to find a message. The answer
  to a query has two more fields for this.
- Under another launcher, a host prints the reason for a failed start once, however slow the launcher is to end the job.
- A series of `--join` jobs on one port no longer refuses a machine that is early for the next job, or mixes two launches. A machine
  that loses power during the join can join again, and link-local IPv6 addresses work.
- Another user of a machine can no longer freeze an agent or `sluice status`. Strangers can no longer use up a job's descriptors,
  keep a machine out of the join by a flood, or stall a link by a forged frame.

## From `30f0058` to `1c29f27`

### Behaviour that has changed

- MPI-IO is now Sluice's own, and the build no longer needs MPICH. Nonblocking file calls go on in the background, and a collective
  call that fails on one rank fails on all. Writes no longer fill their gaps, so those of many short pieces are slower unless the
  hint `romio_ds_write` is `enable`. `MPI_Register_datarep` is an error, where only the use of its result was.
- `sluice run -n 1 a : -n 2 b` runs both programs, as `mpiexec` does. To pass a colon to a program, write `'\:'`.
- Agents also use UDP, on their port for links. A job runs where that is blocked, but dials more when its network is slow.
- After a failure, a machine that cannot reach a neighbour stays for 4 s instead of 1 s, to get the news across.
- An MPI error that stops many ranks is printed once, or under another launcher once for each machine.

### Fixed

- A congested network could end a healthy job with "accepted connections but no data", and the news of a real failure waited
  behind the backlog ([journal](congestion.md)).
- MPI-IO lost data without an error: with several nonblocking collective calls pending, with some derived types, with
  `external32`, and in the gaps of another rank's write ([journal](files-of-our-own.md)).
- Ranks that waited for a frozen rank's file lock never got the job-fatal error.
- A busy agent could refuse the first connection to one of its ranks, so that large messages from that rank took the
  slower way through the agents for a second or more
  ([journal](connections.md#a-dial-that-overtook-its-ranks-introduction)).
- `--bulk libfabric:net` failed to start on a host whose only interface is loopback.
- `make demo` failed in a fresh clone, because it did not build all that a job needs.
- A Fortran program that CMake had built for Sluice ran on the system's MPICH, unless `sluice run` started it. Configure
  it again in an empty build folder, since CMake keeps the old link options.
- Under another launcher, the job-fatal line could be lost if all ranks aborted at once.
- Under another launcher, a bad option could be named twice.
- `sluice status` could show answers from up to a second before it was asked.

## From `f397937` to `30f0058`

### Behaviour that has changed

- A recovery goes on without up to 2% of the machines, or one, if they stay silent, and the report names them.
  `--recovery strict` waits for every machine, as before (`0ab9302`).
- Ranks are bound to cores when there is one rank for each core. `--bind-to none` turns that off (`63ecb58`, `88254ea`).
- Ranks send small messages to each other by UDP where that gets through. `--shortcuts off` turns that off (`ac70431`).
- The job's secret must have at least 16 characters, and a recorded join no longer lets anyone test guesses of it
  (`a7df713`).
- Links are opened a few at a time, and may take as long as `--join-timeout` allows (`835d125`).
- SIGUSR1 and SIGUSR2 are passed to the ranks, and MPI keeps working through the grace after SIGTERM (`04dacb7`).
- A program that uses another MPI library is refused (`f17af93`), and a run whose output was lost fails (`3e8e12f`).

### New

- `--bulk libfabric` moves large messages by RDMA (`c9cd0c8`), and `sluice check` verifies the path between two machines
  (`0649c53`). It has not run on RDMA hardware.
- MPI-IO, through ROMIO (`ef1a69b`).
- Intercommunicators (`8dd909a`), graph topologies and neighbourhood collectives (`7da12fb`), and `MPI_Comm_idup`
  (`a57c83c`).
- Large-count forms and persistent collectives (`ab1b283`), generalized requests (`f4e22d4`), and an empty tool
  interface (`4075b3e`).
- `MPI_Isendrecv`, `external32` and Fortran's `mpi_f08` (`eb4c087`).
- Starting under Open MPI's `mpirun` and `srun --mpi=pmix` (`0341598`), and the usual flags of `mpiexec` (`349d24a`).
- `--silence-limit`, for debugging or suspending a job (`d300fdb`).

### Speed

- Large messages travel on TCP connections from rank to rank (`9e7fd25`), and none waits for such a connection to open
  (`55762cd`).
- Every rank of a machine carries a share of a long broadcast or reduction (`e71a3f9`).
- Long collectives hardly involve the agents (`1531367`, `ff70780`), and a short allreduce between a few machines is
  shared among their ranks (`05c0657`).
- Direct links between machines follow the traffic (`a7a03e9`).
- A collector needs fewer packets to manage its credit (`db4b140`), and shares its intake with an agent that has no core
  (`6b440c9`).
- A collector takes results by UDP from the senders that send most, and such messages may be longer than the MTU. On a
  network that loses packets this is [slower than before](feeders-and-fragments.md#on-four-real-machines).
- A machine lends 8 MiB of credit in place of 4 while its pools have room (`f9526d8`).
- The cost of many pending nonblocking collectives is linear in their number, where it was quadratic (`90acdb1`).

### Fixed

- A frozen sender or relay could hold up a collector's other senders (`de4da3b`), and a rank that did not read its inbox
  could hold up its neighbours (`124159f`).
- A reduction's bits could depend on the floating-point modes of the thread that ran it (`43ef373`).
- A slow page fault could be taken for a stopped rank, and a program could not close the library's descriptors
  (`076f691`).
- A stray store into the shared memory now ends in an error that says so, or does no harm, unless it hits a message's
  data (`18034b8`).
- A crash was not reported during a long core dump, or below a wrapper script (`904f74d`).
- The pool size that the report advised could be too small (`788cc50`).
- The attributes of a freed datatype or communicator were deleted while it was still in use (`0293903`).
- The envelope of a large message showed its buffer's address on the network (`b2831f6`).
- After many hours, ordinary messages could stop waking a rank that has a core of its own, so that each of its longer
  waits took up to 250 ms more ([journal](lost-wake-ups.md)).
- A stranger who had kept a lost datagram for 2^31 messages could have it delivered a second time, or fail the job
  ([journal](rank-on-every-core.md)).
- A healthy job could fail if two machines were paused in turn (`eaa9f58`), or if a direct link was closed while a very
  slow frame was crossing it (`6f1583e`).

### For contributors

- Every test runs in a network namespace of its own, and fails if it leaves a process behind.
- The code and the documents use the field's terms, `src/protocol` is split into the rank's half and the agent's, and
  the linter enforces the layers (`e30a677`).

## Up to `f397937`

The first complete version. It had point-to-point messages and collectives with MPICH's binary interface, fixed pools
with a recovery that waited for every machine, and authenticated links through one agent on each machine. It also had
`sluice run`, `sluice status` and `sluice report`, ran under Slurm and MPICH's `mpiexec`, and came with the simulator.
Its main benchmark first ran from start to finish at `fbaa7b9`.
