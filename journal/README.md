# The journal

One file for each design decision: the problem, what was tried and its figures, what was chosen, and
what went wrong. An entry tells of its own day, so its constants may have changed since. [The
documents](../README.md#documents) say how things are now, and [the glossary](../docs/glossary.md) explains the words.
The *starting design* is the sketch on paper from which the project began.

The small commits between `bd9037a` and `0b242898` were lost, and only their last tree was kept. So the code of the designs that were tried
and dropped in that time is gone. Where an entry names such a commit, the id only tells its measurements apart, and git does not know it.

| The protocol | |
|---|---|
| [admission-in-the-rank](admission-in-the-rank.md) | why the rank, not the agent, puts a message in the pool |
| [channel-states](channel-states.md) | the states of a channel, and who may change each part of it |
| [protocol-fine-points](protocol-fine-points.md) | the policies of grants, queries, credit and the fence, in more detail than the manual gives |
| [idle-channels](idle-channels.md) | what a rank keeps for thousands of peers that are silent |
| [slots-and-rings](slots-and-rings.md) | the pool's allocator, and the size of the inboxes |
| [asking-ahead](asking-ahead.md) | listings, previews and one cache of offers, so that no foreseeable order of receives pays a round trip for each message |
| [matching-by-tag](matching-by-tag.md) | long queues index themselves |
| [fetching-ahead](fetching-ahead.md) | grants for a collector that goes round its senders, or takes one tag after another |
| [polling-many-patterns](polling-many-patterns.md) | probes over any number of patterns, in bounded memory |
| [news-with-a-tag](news-with-a-tag.md) | many pending receives past a full pool, at a linear cost |
| [cancel-of-copies](cancel-of-copies.md) | cancelling a send that has been copied, or is in its receiver's pool |
| [credit-end-to-end](credit-end-to-end.md) | why nothing is handed back, and how much to lend |
| [main-job-with-lanes](main-job-with-lanes.md) | every case of the main job against the release and four peers; targets met and missed |
| [flood](flood.md) | what a flooded collector's core does, the figures after that profile, and what is left to the floor |
| [flood-in-turns](flood-in-turns.md) | the floods and the bursts against the floor, phase by phase; sends to oneself, fewer acknowledgements, and a shape that is still slow |
| [long-results](long-results.md) | how a collector gets long messages without a round trip each, and why a higher eager limit lost |
| [collector-intake](collector-intake.md) | what limits the main job at scale, and which kinds of credit are still needed |
| [reader-threads](reader-threads.md) | idle cores read, check and copy for an agent that hundreds of machines send to |
| [whole-results](whole-results.md) | long results are lent whole and pinned, awaited data goes first, and receipts ride with credit |
| [collectors-of-other-shapes](collectors-of-other-shapes.md) | the intake with probes, by rank and with sparse senders, against four peers; credit follows a walk |
| [shortcuts](shortcuts.md) | relays were the limit of a fast collector, so its big senders get direct links |
| [writes-of-credit](writes-of-credit.md) | what direct links cost a collector: six readers and larger loans; the flood had not slowed |
| [one-copy](one-copy.md) | every pass over a result's bytes, and how its kept copy stays in the outbox |
| [landing-area](landing-area.md) | an inbox points at what the agent has read, and any free thread makes the next read |
| [quiet-recovery](quiet-recovery.md) | keeping credit out of a recovery's way, and timing it closely |
| [fence](fence.md) | a recovery that goes on without a few frozen machines, and why some are still slow |
| [flight-limit](flight-limit.md) | holding large data in flight to what drains in time, and what a larger limit would gain |
| [frozen-senders](frozen-senders.md) | credit, slots and offers that a frozen machine holds |
| [shared-flows](shared-flows.md) | keeping a busy or full rank from holding up its neighbours |
| [a-thousand-machines](a-thousand-machines.md) | the first large run: what it showed, and what went wrong |
| [second-thousand](second-thousand.md) | the second: why some recoveries are still slow, and why the main job gained nothing |
| [pausing-ranks](pausing-ranks.md) | resting the computing threads during a stop gains nothing; what each phase of a recovery waits for |
| [third-thousand](third-thousand.md) | a third run on 1,000 machines that got only 400: recoveries, 32,768 ranks, a restart, and three peers on 48 machines |
| [fourth-thousand](fourth-thousand.md) | what stops each target for recoveries on 1,000 machines; time slices and quicker reports, which gained nothing |
| [recovery-shape](recovery-shape.md) | a recovery rooted at the overflow, in a model with real stalls; the fence's wait; where an agent's time goes |
| [early-acknowledgements](early-acknowledgements.md) | why recoveries had become slower; links that are acknowledged before the stop, and what gained nothing on 500 machines |
| [vouchers](vouchers.md) | a drain in which a link's receiver vouches for it; what large halos add to a recovery |
| [recovery-beside-the-old-build](recovery-beside-the-old-build.md) | recoveries in turn with `1a9e84fc`: the drain has lost 3 ms; an agent that waits for its core |
| [direct-links](direct-links.md) | which pairs of machines get a direct link, and when they lose it |
| [tally](tally.md) | a recovery of three packets for each machine, where agents share cores; priorities, which gained nothing; what bounds it on real machines |
| [routing-and-radix](routing-and-radix.md) | relays or direct links, the tree's radix, global or local recovery |
| [status](status.md) | seeing into a job with silent machines, and proving a deadlock |
| [who-holds-the-job-up](who-holds-the-job-up.md) | measuring waits at no cost, and telling a slow rank from noise and from a collector |
| [which-path-is-bad](which-path-is-bad.md) | why TCP's round trip and rate do not find a slow cable, and what does |
| [fixed-tables](fixed-tables.md) | every fixed table that drops an entry, and whether that is safe |
| [room-for-running-ahead](room-for-running-ahead.md) | why the copies of long messages stay, inside the send limit |
| [stacks](stacks.md) | the ranks' stacks, on request and in a crash; the status at a front |
| [silence-limit](silence-limit.md) | debuggers and Ctrl-Z, and giving the cause exactly once |
| [watchdog](watchdog.md) | a heartbeat that never waits for the program, and descriptors that the program may close |
| [naming-a-job](naming-a-job.md) | keeping the jobs of a series apart, late names and IPv6, and check-ins at the join's port |
| [pool-advice](pool-advice.md) | estimating the pool that would have avoided overflow |

| Links | |
|---|---|
| [congestion](congestion.md) | how a link tells slow from dead, and when a new connection would do better |
| [limits-of-the-verdict](limits-of-the-verdict.md) | why the failure detector's rules are frozen, and tests of open bugs that can fail |
| [link-fine-points](link-fine-points.md), [security-fine-points](security-fine-points.md) | every rule and timer of the failure detector, and the defences against strangers, in more detail than the manual gives |
| [witnesses](witnesses.md) | asking other machines whether a long silence was several short faults |
| [several-cards](several-cards.md) | one stream over a socket on each card, how the shares are learnt, a dead card, and ARP flux |
| [link-redial](link-redial.md) | overturned: when to dial again, and how delay is told from death |
| [cold-start](cold-start.md) | starting on a network that is slow to open its paths |
| [encryption](encryption.md) | one cipher for all paths; why no nonce repeats; what it costs |
| [detours](detours.md) | how a link goes round a dead path, and a flow round a paused relay |
| [link-mac](link-mac.md) | what authenticates a frame, and what that costs |
| [link-tcp-settings](link-tcp-settings.md) | congestion control and the least timeout |
| [unequal-windows](unequal-windows.md) | why large halos lose a quarter on a slow link, and the rules that did not cure it |
| [nudges](nudges.md) | a short frame behind a lost last segment, so that no step waits for TCP's timer |

| MPI | |
|---|---|
| [mpi-layer](mpi-layer.md) | errors as exceptions, handles, and the cost of a call |
| [intake-against-open-mpi](intake-against-open-mpi.md) | whole steps beside Open MPI with a raised eager limit; a clock that had given it a head start |
| [halos-in-many-forms](halos-in-many-forms.md) | one rank on each machine, and threads: what was won, and what stands in the way |
| [one-poller](one-poller.md) | one waiting thread polls for all |
| [foreseen-sums](foreseen-sums.md) | sums whose length is foreseen |
| [context-ids](context-ids.md) | agreeing on a new communicator's context among threads |
| [datatype-maps](datatype-maps.md) | derived datatypes without a packed copy |
| [files-of-our-own](files-of-our-own.md) | why ROMIO was replaced; writes that never touch a gap, and what that costs |
| [fortran-fail-closed](fortran-fail-closed.md) | `mpifort` counts what it cannot resolve as dangerous |
| [mpi-fine-points](mpi-fine-points.md) | the rarer choices that the standard leaves open |
| [files](files.md) | overturned: MPI-IO by linking ROMIO, and what it does when a disk fills |
| [collective-order](collective-order.md) | the same bits from every algorithm |
| [work-on-other-threads](work-on-other-threads.md) | floating-point modes, signals and callbacks, when the work of a call is done later |
| [collective-algorithms](collective-algorithms.md) | which algorithm for which size |
| [neighbourhoods-and-sides](neighbourhoods-and-sides.md) | graphs of any degree, and intercommunicators, within the same bounds |
| [sparse-exchanges](sparse-exchanges.md) | graphs and uneven alltoalls that cost what they send |
| [alltoall-by-sites](alltoall-by-sites.md) | bundling a dense alltoall by machine, and where that loses |
| [wide-machines](wide-machines.md) | rings, page tables and the agent with 192 ranks on a machine |
| [growth](growth.md) | what each call costs at N and 8 N ranks, and the model at 100,000 |
| [memory-fine-points](memory-fine-points.md) | the small entries of the memory sum |
| [pending-collectives](pending-collectives.md) | tens of thousands of nonblocking collectives at a linear cost |

| Launching | |
|---|---|
| [launcher-join](launcher-join.md) | how 1,000 machines find each other, and why that does not use TLS |
| [machine-list](machine-list.md) | why each machine is told only of its neighbours, and the rest travels down the tree |
| [launcher-output](launcher-output.md) | why a process of its own forwards the ranks' output |
| [repeated-errors](repeated-errors.md) | showing an error once when every rank has it, and never not at all |
| [launcher-other-mpi](launcher-other-mpi.md) | noticing a program that uses another MPI library |
| [fortran-right-or-refused](fortran-right-or-refused.md) | why `mpifort` adds two options, and why a Fortran get waits |
| [fortran-facts](fortran-facts.md) | how faults that take several Fortran sources or libraries are found |
| [fortran-kept-arguments](fortran-kept-arguments.md) | why `mpifort` refuses a copy for a procedure that starts a request, even if that waits |
| [fortran-layer](fortran-layer.md) | why the Fortran bindings are our own, and what gfortran lets them see |
| [fortran-link-line](fortran-link-line.md) | why a Fortran program that CMake had built ran on MPICH |
| [mpifort-checks](mpifort-checks.md) | why `mpifort` refuses calls that it used to mend, and what that costs |
| [one-table-of-functions](one-table-of-functions.md) | how every name of MPICH 5 comes from one table |
| [other-interfaces](other-interfaces.md) | the standard ABI and Open MPI's, as generated layers; Open MPI's launch lines |
| [moving-programs](moving-programs.md) | twenty more outside programs, built and run from the manual alone |
| [outside-suites](outside-suites.md) | what the suites of MPICH, mpi4py, HDF5 and OSU showed |
| [known-wrong-answers](known-wrong-answers.md) | which known faults could give a wrong answer, and which of them are Sluice's to mend |
| [launcher-slow-files](launcher-slow-files.md) | why the agent never waits for an `exec`, a report or a reader |
| [launcher-crashes](launcher-crashes.md) | naming a crash during a long core dump, or below a wrapper script |
| [launcher-signals](launcher-signals.md) | a collective checkpoint after SIGTERM or SIGUSR1 |
| [launcher-plain-rules](launcher-plain-rules.md) | rules in place of guesses about filters, hidden libraries, nested launchers and a job's end |
| [launcher-sessions](launcher-sessions.md) | sessions for ranks and machines, and what the terminal then needs |
| [launcher-one-front](launcher-one-front.md) | one front, three starters and a keeper on each machine, in place of two supervisors |
| [stopped-srun](stopped-srun.md) | why `srun` is kept stopped while a job runs |
| [who-asked-for-the-end](who-asked-for-the-end.md) | telling the user's SIGTERM from a shutdown and from the time limit |
| [what-a-commit-promises](what-a-commit-promises.md) | messages on their way, a drain's copies, racks, a folder that hangs, and what a commit costs |
| [checkpoint-inputs](checkpoint-inputs.md) | comparing a rerun's input: contents or dates, and which files are outputs |
| [checkpoint-deletion](checkpoint-deletion.md) | the proofs on which a checkpoint is deleted, and `sluice finished` |
| [announced-ends](announced-ends.md) | who asks Slurm for its limit, and the signals that mean SIGTERM |
| [zero-means-finished](zero-means-finished.md) | why no stop gives exit code 0, and when a signal counts |
| [controller-knows-the-copies](controller-knows-the-copies.md) | drains that wait, seats for holders, and the simulator's disks |
| [no-privilege](no-privilege.md) | the knock without a filter, a hidden `slurmstepd`, and tests as an ordinary user |
| [written-term](written-term.md) | the lease's term in the pulse, and a lease under other launchers |
| [checkpoints](checkpoints.md) | copies on distant machines: the rules, why not SCR or parity, and what a commit and a loss cost |
| [launcher-restarts](launcher-restarts.md) | restarts with spares, and the lease that keeps two attempts apart |
| [one-controller](one-controller.md) | the one controller and its hand-over, the simulator of launches, blame from all the evidence, the shorter lease, drains, and proof of death |
| [hosted-fine-points](hosted-fine-points.md) | corner cases under `srun` and other launchers |
| [launcher-fine-points](launcher-fine-points.md) | corner cases of binding, the join, output and signals, which the manual leaves out |
| [launcher-system-library](launcher-system-library.md) | running the same program on MPICH, for comparison |
| [pmix](pmix.md) | why a process of its own speaks PMIx for each rank |
| [other-launchers](other-launchers.md) | running under srun and MPICH's mpiexec |
| [users-day](users-day.md) | time namespaces, `ulimit`, valgrind's false reports, and a quota that starves a heartbeat |

| Speed | |
|---|---|
| [benchmark-workload](benchmark-workload.md) | making the main job fair to every library |
| [many-senders-on-one-host](many-senders-on-one-host.md) | timing a collector with hundreds of sender machines, stencils and loss on 32 cores |
| [baseline](baseline.md) | the commit that later figures are held against |
| [speed-at-the-release](speed-at-the-release.md), [scale-at-the-release](scale-at-the-release.md) | the first release's full tables, on one host and on clusters, with every target that was missed |
| [cost-of-the-fixes](cost-of-the-fixes.md) | the main job of 0.2.0 against `bed7af62` |
| [check-of-the-wrong-answers](check-of-the-wrong-answers.md) | what an independent tester found in the fixes of 0.2.0's wrong answers |
| [check-of-the-shorter-lease](check-of-the-shorter-lease.md) | what an independent tester found in the restarts with a lease of 22 s |
| [readers-carriers-and-nudges-together](readers-carriers-and-nudges-together.md) | what they give against MPICH and against 0.2.0, and two costs |
| [where-the-time-goes](where-the-time-goes.md) | the main job on 500 machines, phase by phase, beside its limit |
| [check-of-the-timestep](check-of-the-timestep.md) | what an independent tester found in carriers, a collector's long messages, readers and nudges |
| [check-of-the-checkpoints](check-of-the-checkpoints.md) | what an independent tester found in the checkpoints |
| [check-of-the-controller](check-of-the-controller.md) | what an independent tester found in drains, stops and the proof of death |
| [check-of-the-networks](check-of-the-networks.md) | seeded storms on encryption, cards and detours; the review of the nonces |
| [check-of-the-new-paths](check-of-the-new-paths.md) | what an independent tester found in the landing area, lanes, nudges, the tally and pins |
| [last-check](last-check.md) | what independent testers found in 0.2.0 after its last fix |
| [last-check-of-the-third-release](last-check-of-the-third-release.md) | each promise of the third release, how an independent tester checked it, the finds, and what was not checked |
| [speed-of-the-second-release](speed-of-the-second-release.md) | the final code against the first release, the first version, the floor and four peers; every run, and each target as met or missed |
| [speed-of-the-third-release](speed-of-the-third-release.md) | the final code against 0.2.0, the first version, the floor and four peers; every run, and each target as met or missed |
| [a-hundred-thousand](a-hundred-thousand.md) | a model of an incast on up to 12,500 machines, and how far to trust it |
| [waiting](waiting.md) | spinning, sleeping and priorities on shared cores |
| [crowded-hosts](crowded-hosts.md) | what a step of 512 ranks on 32 cores does, why it misses its target, and what helps other crowded jobs |
| [stolen-time](stolen-time.md) | why a busy hypervisor put whole jobs to sleep, and what counts as a crowded core |
| [spinning-and-sessions](spinning-and-sessions.md) | a spin rule that cannot latch into sleep; handing a core over without a yield |
| [slow-network-intake](slow-network-intake.md) | the main job at round trips of 3 ms, what each kind of credit gains, and the roofline on real machines |
| [lost-wake-ups](lost-wake-ups.md) | running jobs without the timers that would hide one; a counter that wrapped |
| [rank-on-every-core](rank-on-every-core.md) | small messages when the agent has no core; binding |
| [sharing-the-intake](sharing-the-intake.md) | a trace of the light main job; a collector and its agent side by side; couriers in an allreduce |
| [feeders-and-fragments](feeders-and-fragments.md) | which feeders a collector invites; datagrams that are longer than the MTU |
| [small-exchanges](small-exchanges.md) | why all ranks at once took twice as long; polling few lanes, more lanes, peeking; a lane chosen by both ranks, which lost |
| [first-laps](first-laps.md) | page faults in a young job's small halos; where the light step and that of 16 nodes go |
| [loops-of-polls](loops-of-polls.md) | how a loop of `MPI_Test` lends its core, and a rule that lost |
| [small-messages-on-lanes](small-messages-on-lanes.md) | where a lone message's time goes; slower ticks, rows of sends, a lane for each rank; real programs; lending and binding switched off |
| [draining-lanes](draining-lanes.md) | why recoveries with lanes took up to 17 ms, and what the slowest waited for |
| [lanes](lanes.md) | sockets that a machine's ranks share; closing as the one answer to trouble; ranks that are stopped in a lane |
| [latency](latency.md) | the cost of one message; epoll or io_uring |
| [cheap-calls](cheap-calls.md) | the survey's cliffs: vector registers, waking the progress thread, the cost of a call, scans, datatypes and kernels |
| [collectives-between-machines](collectives-between-machines.md) | fewer writes in the collectives of small teams: doubling, parcels and whole messages; the rows that stay slow |
| [calls-in-a-node](calls-in-a-node.md) | the trips of cache lines and the stalls in a small message, synchronous sends, and more cliffs |
| [vain-polls](vain-polls.md) | repeating an `MPI_Test` or `MPI_Iprobe` without the lock |
| [survey-fourth-pass](survey-fourth-pass.md) | the last rows under half the peers' speed, the floors under them, and where the survey stands |
| [bulletins](bulletins.md) | collectives within a machine in shared memory, with no messages; dropping the couriers; a reduce-scatter among few machines |
| [carriers](carriers.md) | a short sum that crosses between machines once or twice; the square tree; a sparse alltoall beside its census |
| [postcards](postcards.md) | a sum that crosses in datagrams, with no matching, and asks for what is lost |
| [sums-on-busy-and-distant-machines](sums-on-busy-and-distant-machines.md) | a crossing's microseconds; carriers that stand by; why three hops beat two on 500 machines |
| [distant-machines](distant-machines.md) | why spinning and relays lost on real machines, and how to time variants on hosts that drift |
| [reordered-grids](reordered-grids.md) | blocks for `MPI_Cart_create` that do not depend on the placement, and why they are a choice |
| [copies-in-a-machine](copies-in-a-machine.md) | two copies after all, and when a peer is hurried |
| [gpu-buffers](gpu-buffers.md) | CUDA's memory as one more layout, noticing the driver, and naming an unreadable buffer |
| [windows](windows.md) | one-sided communication on ordinary messages, its speed, and other people's tests |
| [large-messages](large-messages.md) | one copy or two, and streaming between machines |
| [connections](connections.md) | large messages from rank to rank; draining them; collectives that use them; a dial that came too early |
| [cost-of-a-message](cost-of-a-message.md) | where a halo's time goes beside MPICH: tags, copies and cold code; what was cut, and the floor that is left |
| [one-socket-for-a-pair](one-socket-for-a-pair.md) | every packet of two neighbours on one duplex socket: built, no faster, and taken out; where the gap is |
| [lending-pages](lending-pages.md) | long halos with no copy in the sender's kernel, why that is safe, and why a pair still has two sockets |
| [what-holds-halos-back](what-holds-halos-back.md) | a step's account at 16 to 64 KiB, cuts that gained nothing, what stands in the way of each target, and long halos beside bare sockets |
| [pushes](pushes.md) | halos without round trips, and why the tags keep them below the peers' speed |
| [halos](halos.md) | what the caches cost large messages in a machine, streaming stores, and the floor at 1 MiB |
| [halos against the floor](halos-against-the-floor.md) | where a step with halos of 48 KiB or 1 MiB goes, streaming for eager messages, and a copy that went byte by byte |
| [more-connections](more-connections.md) | why an alltoall of 32 ranks was slow, and why a rank may connect to 26 peers only on a near network |
| [real-programs](real-programs.md) | NAS, SPECFEM2D and Devito against the peers: how our threads held up the slowest rank, and the floor that the tags set |
| [packets-over-the-fabric](packets-over-the-fabric.md) | all packets through libfabric; the contract for paths of packets; against MPICH on the same provider |
| [rdma-reads](rdma-reads.md) | large messages through libfabric; late reads, and what closing a region or an endpoint really does |
| [silent-paths](silent-paths.md) | why only one message waits for a path that has fallen silent; trial transfers |
| [scale-series](scale-series.md) | what rehearsing the run on 1,000 machines found |
| [stopwatch](stopwatch.md) | timing a recovery from outside, and why a gap between messages is no lower bound |

| Testing | |
|---|---|
| [other-systems](other-systems.md) | newer compilers, RHEL 8, ARM, libfabric 2, and what it costs to run programs with an RPATH |
| [simulator](simulator.md) | programs that must finish, and the bugs that they found |
| [rare-seeds](rare-seeds.md) | the faults behind the seeds that failed once in a million; the cost of a seed |
| [fault-harness](fault-harness.md) | faults on real processes, and what the soak measures |
| [testing-rdma](testing-rdma.md) | the verbs provider without hardware; a crash in libfabric; a check for users |
| [shared-memory-review](shared-memory-review.md) | races that the simulator cannot see |
| [stray-stores](stray-stores.md) | what a bad pointer in a rank can do to the shared memory |
| [steady-tests](steady-tests.md) | forcing the conditions that tests assert, and the length of `make test` |
| [time-of-the-tests](time-of-the-tests.md) | tests that wait beside tests that compute; a model of ctest |
| [isolated-tests](isolated-tests.md) | an agent that dialled another test's `mpiexec`, and a network for each test |
| [reliability-runs](reliability-runs.md), [audit](audit.md), [promises-checked](promises-checked.md) | the long runs and independent checks up to `bd9037a`, and [the changelog until then](changes-before-the-release.md) |
| [endurance](endurance.md) | a run of hours under faults, and which counters can wrap in 30 hours |
| [fresh-readers](fresh-readers.md) | whether a newcomer can follow the documents, and what was mended |
| [changed-tests](changed-tests.md) | each existing test that was changed, and whether that was sound |

## Older words

Most entries were written before the project took up the field's usual terms, and they keep the words and file names of
their day. `src/protocol` has since been split into `common/`, `rank/` and `agent/`.

| In an entry | Now |
|---|---|
| a message that travels whole | an eager message |
| envelope only; a pull | rendezvous, or its request-to-send; a clear-to-send |
| arrived message | unexpected message |
| want (of a rank); pending receive | an entry of the posted queue; posted receive |
| want (of a flow) | credit request |
| ask; answer; "none" | query; offer; "no match" |
| news; lead | new-send notice; tag hint |
| sweep | a pass over the posted queue, tracked by a `QueryCursor` |
| ripe | eligible to be queried for |
| fetch (past a full pool) | data query |
| watches; seats and rows | pending probes; the pattern cache and its tiers |
| nudge; demand | acknowledgement request; backlog size |
| withdraw, withdrawn | cancel request, cancel acknowledgement |
| era | generation |
| background thread | progress thread |
| a tight pool, a brimming pool | high, critical pool pressure |
| patience | timeout |
| fabric | flows |
| parked packet; entrance | queued packet; ingress link |
| open link (in a drain) | undrained link |
| invitation (of a shortcut) | setup packet |
| lanes (of a broadcast) | stripes |
| probe (of a link) | trial dial |
| verdict | job failure |
| pulse; survey; picture | status digest; status poll; snapshot |
| standstill | deadlock evidence |
| switchboard; doorkeeper | connection broker; handshaker |
| headway | send progress |
| bell; observatory; self-portrait | doorbell; status service; status publisher |
