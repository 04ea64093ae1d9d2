# The bugs and their states

This table has the bugs that were known at `bed7af62`, and those that were found since. The other entries of this folder were closed before that.
K1 to K132 number the ways in which that release was known to fail, and one number may have several rows.

- **Fixed:** a test fails without the fix.
- **Open:** a test is marked `@open_bug`, and [the known issues](../../docs/known-issues.md) have a row. `packaging.known_issues` checks that.
- **No bug:** the entry shows that no promise is broken, and a second reader has agreed.

| Bug | Known as | State |
|---|---|---|
| [In a Fortran binary that was built with MPICH, buffers that gfortran passes wrongly, such as transpose(points%x), move wrong data with no error](fortran-mpichs-binary-escapes-the-checks.md) | K4 | open |
| [MPI_Aint_add keeps 32 bits in a binary that was built with MPICH's mpif.h](fortran-aint-add-truncates-in-mpich-binaries.md) | K5 | open |
| [Machines of different `--join` jobs can form one, if the jobs have the same command and the same name](series-under-one-name-mixes.md) | K12 | open |
| [A rerun whose input has changed unseen resumes the old run's checkpoint](rerun-with-other-input-resumes.md) |  | fixed |
| [With `2>&1`, a restarted filter's results count twice, and the job exits with 0](filter-behind-2-to-1-counts-twice.md) |  | fixed |
| [Under `mpiexec` or `--no-mpi`, a very short program of another MPI behind `env -i` can run as separate jobs and exit with 0](short-foreign-program-runs-alone.md) | K10, K11 | open |
| [Under other launchers, or on the system's MPICH, a dead filter kills its program](dead-filter-kills-program-elsewhere.md) | K26 | open |
| [A program can replace a descriptor of ours between our check and our use](descriptor-replaced-between-check-and-use.md) | K20 | open |
| [On some file systems, half an atomic write can be read after a rename](moved-file-loses-its-torn-note.md) |  | open |
| [A rerun can start beside old ranks if nobody is left to tell of them](rerun-meets-ranks-that-nobody-tells-of.md) |  | open |
| [In three cases an old rank can run for a moment as its host wakes](three-exceptions-to-the-lease.md) |  | open |
| [A mismatched collective returns success, and only `MPI_Finalize` fails](mismatched-collective-returns-success.md) | K7 | open |
| [Under another launcher, ranks that all leave by `_exit(0)` hide a failure](all-ranks-vanish-with-0.md) | K8 | open |
| [The job exits with 0 although a filter has failed, if the wrapper collects it with a bare `wait`](collected-filter-fails-unnoticed.md) | K9 | open |
| [Under another launcher, a failure before `MPI_Init` left the last job's report](hosted-early-crash-keeps-old-report.md) | K13 | open |
| [Short faults that leave two machines no contact end a healthy job](chain-of-short-faults-kills.md) | K48 | open |
| [Short faults that pass pings but no data add up, even on two machines](faults-of-tcp-add-up.md) | K48 | open |
| [Short faults of one machine or path add up if the gaps between them are tiny](faults-with-short-gaps-add-up.md) | K49 | open |
| [A queue that fills just before a short cut can end a healthy job](burst-before-a-short-cut-kills.md) | K50 | open |
| [An agent that gets no processor is taken for lost by other machines](starved-agent-kills-job.md) | K53, K103, K122 | open |
| [Without UDP, severe congestion behind a deep queue ends a healthy job](dials-fill-a-deep-queue.md) | K54 | open |
| [Without UDP, a flood in a short queue ends a healthy job](flood-without-udp-kills.md) | K54 | open |
| [Congestion ended a healthy job where UDP has a queue of its own](own-queue-for-udp-kills.md) | K54 | open |
| [A raised silence limit does not hold at a job's end](raised-limit-ignored-at-the-end.md) | K55 | open |
| [A start chokes a very slow cable](start-chokes-a-slow-cable.md) | K56 | open |
| [Short cuts at the end of the join add up](short-cuts-add-up-in-the-join.md) | K57 | open |
| [Under another launcher, five minutes of work before `MPI_Init` fail the job](slow-start-fails-under-another-launcher.md) | K59 | open |
| [A monitor that its wrapper kills fails a sound job](killed-monitor-fails-a-sound-job.md) | K60 | open |
| [A filter that left by itself is blamed on a signal](finished-filter-blamed-on-signal.md) | K60 | open |
| [mpifort refused calls that would have worked](fortran-harmless-calls-refused.md) | K97 | open |
| [Under mpif.h, a name of SELECT RANK is refused even if it is contiguous when it runs](contiguous-select-rank-is-refused.md) |  | open |
| [MPICH 5's `mpiexec` dies of SIGPIPE at the end of a short job](mpich-5s-mpiexec-dies-of-sigpipe.md) | K45 | open |
| [On an overlay, a file that was deleted and restored was still refused as torn](restored-file-inherits-a-torn-note.md) |  | open |
| [mpifort refuses points%x for a procedure that starts a request on it, even if it completes it or never gets there](fortran-untaken-request-is-refused.md) |  | open |
| [A look at a log that is open for reading and writing prevents a restart](look-at-an-inherited-log-forbids-the-restart.md) |  | open |
| [A flood in a queue of one jumbo frame ends a healthy job](jumbo-flood-kills.md) |  | open |
| [Congestion alone ends a job behind a limit on packets](limit-on-packets-ends-a-healthy-job.md) |  | open |
| [A loss of long packets for 9.5 s once ended a job that had few descriptors and no UDP](crowded-dials-ended-a-job-once.md) | K123 | open |
| [A frozen node that forwards srun's launch fails the start in spite of a spare](silent-node-still-fails-the-start.md) |  | open |
| [A start of over 20 s fails if Slurm's controller is away just then](second-look-at-steps-blocks-the-front.md) |  | open |
| [A dead path to the controller still costs a restart](dead-path-to-the-controller-costs-a-restart.md) |  | open |
| [A shutdown within 2 s of the ranks' end has a finished job run again](shutdown-just-after-the-end-reruns-the-job.md) |  | open |
| [Restarts at a job's edges](restarts-at-the-edges.md) | K30 | open |
| [Under another launcher, a stopped agent is left behind if its ranks are killed first](stopped-agent-outlives-its-ranks.md) | K32, K115 | open |
| [Where Slurm allows no further step, rank 0's input still waits for the reader of the output](lent-input-waits-without-a-step.md) | K44 | open |
| [A wait after a late cancel of a long send needs the receiver](wait-after-late-cancel-of-long-send.md) | K31 | open |
| [Without the PMIx launcher's folder, a script's second program is not refused](second-program-without-a-pmix-folder.md) | K33 | open |
| [`MPI_Init` can hang on a thread that a plugin's constructor waits for](init-hangs-beside-a-constructor.md) | K34 | open |
| [A rank crashes if an allocation fails while OpenSSL starts](openssl-crashes-without-memory.md) | K35 | open |
| [With `LD_AUDIT`, a library with much thread-local storage cannot be loaded](recipe-breaks-large-static-tls.md) | K36 | open |
| [A file's new thread ends a rank whose heap is full](full-heap-aborts-a-new-thread.md) |  | open |
| [A path that passes no data is found late behind a deep queue](dead-path-behind-a-deep-queue.md) | K68, K83 | open |
| [A machine's own pauses put an error off beyond 30 s](error-late-after-own-pauses.md) | K69 | open |
| [Under another launcher, a second fault can put the error of a lost agent's ranks beyond 30 s](lost-agents-ranks-miss-the-30-s.md) | K70 | open |
| [A path that never opens is noticed only at the join's timeout](loss-during-start-told-late.md) | K71 | open |
| [A machine that has no roster yet waits for a lost machine 0 until the join's timeout](machine-zero-lost-in-the-join.md) | K71 | open |
| [Under another launcher, a rank that was lost before `MPI_Init` was noticed late](lost-rank-at-hosted-start.md) | K72 | open |
| [Another launcher can kill the survivors before their calls fail](launcher-kills-survivors-first.md) | K73 | open |
| [A fault of a little over 10 s is survived](limit-is-not-10-s.md) | K65, K106 | open |
| [A long cut that heals is survived where it looks like short faults](healed-cut-is-survived.md) | K66, K71 | open |
| [A short pause of an agent hides a long stop of its rank](agents-pause-hides-a-long-stop.md) | K66 | open |
| [A long cut of a fast path is survived while another path is congested](congestion-elsewhere-forgives-a-cut.md) | K66, K132 | open |
| [A long one-way cut is survived if the victim's pings stop coming](sparse-pings-excuse-a-one-way-cut.md) | K66 | open |
| [A loss during a start is told late if machine 0 has few descriptors](few-descriptors-hide-a-loss-in-the-start.md) | K71 | open |
| [A one-way cut of 12.5 s is survived once datagrams have stopped passing](one-way-cut-now-survived-once-udp-stops.md) |  | open |
| [Some recoveries take over 100 ms](recovery-over-100-ms.md) | K88, K89, K124, K125 | open |
| [A recovery waits for paused machines that it does not need](recovery-waits-for-paused-machines.md) | K90 | open |
| [A recovery resumes before the network is drained](recovery-resumes-undrained.md) | K91 | open |
| [A cut at the very end leaves machines with different exit codes](exit-codes-differ-at-the-end.md) | K61 | open |
| [Under another launcher, nobody told the cause if the first two agents were lost](lost-deputy-leaves-no-line.md) | K74 | open |
| [Under another launcher, a pause of the first agent puts the blame for a lost agent on a sound rank](paused-first-agent-blames-a-sound-rank.md) | K75 | open |
| [On a slow network, one recovery can name twice the 2%](two-fences-on-a-slow-network.md) | K92 | open |
| [Under another launcher, `sluice status --watch` exits with 1 after a sound job](watch-fails-a-sound-hosted-job.md) |  | open |
| [A clock that stands still makes a recovery's time too low](standing-clock-shortens-a-recovery.md) | K93 | open |
| [Under `--join` without restarts, a shutdown gives the program's exit code if a rank aborts first](early-abort-hides-a-shutdown-under-join.md) |  | open |
| [`sluice status --watch --join` exits with 1 when machine 0 is lost, though a spare saves the job](watch-gives-up-with-machine-zero.md) |  | open |
| [A short cut of all of machine 0's children is laid to machine 0](rack-of-all-roots-children-blames-machine-0.md) |  | open |
| [Under another launcher, the time limit is not named if a rank's handler exits](hosted-time-limit-blames-a-rank.md) |  | open |
| [Some memory does not follow from the job's size](memory-outside-the-sum.md) | K94 | open |
| [`MPI_Init` started the program's OpenSSL before the program had set it up](programs-openssl-started-too-early.md) | K96 | open |
| [A test of silent processes under MPICH's `mpiexec` failed once, and nobody knows why](hydra-silence-failed-once.md) | K120 | open |
| [A rank that computes for long between its calls stays on a busy core](computing-rank-stays-on-a-busy-core.md) |  | open |
| [A kept SIGUSR1 is dropped if no agent ends its attempt in order](kept-request-dies-with-its-agents.md) |  | open |
| [Under `--join`, a SIGUSR1 just after a shutdown's checkpoint can be lost](signal-between-attempts-is-lost-under-join.md) |  | fixed |
| [`sluice drain` refuses Slurm's name for a node](drain-knows-no-slurm-names.md) |  | open |
| [Under `--join`, a mute keeper 0 and a frozen machine cost three restarts](mute-keeper-costs-an-extra-restart.md) |  | fixed |
| [A spare that has the only whole copy of a checkpoint is not asked for it](returned-spare-is-not-asked.md) |  | fixed |
| [A Fortran request on the compiler's copy of points%x loses its data with no error, if its procedure could have waited for it](fortran-stack-copy-beside-a-wait.md) | K2 | fixed |
| [`mpifort` let most components pass for a polymorphic argument, which then had other elements](fortran-component-for-a-polymorphic-argument.md) |  | fixed |
| [SIGTERM to all machines of a `--join --restarts` was reported as the loss of one](stopped-join-names-a-lost-machine.md) |  | fixed |
| [`srun` exited with 0 after the last rank had crashed behind a wrapper](wrapped-crash-exits-0-under-srun.md) | K8 | fixed |
| [A series of jobs within one Slurm step could mix](series-in-one-step-mixes.md) | K12 | fixed |
| [No restart follows a shutdown that a rank answers first with MPI_Abort](abort-in-a-shutdown-is-not-restarted.md) |  | fixed |
| [No restart followed a shutdown that the program answered with MPI_Abort on another host, or under `--join`](abort-in-a-shutdown-still-not-restarted.md) |  | fixed |
| [Output is lost once the front has gone, or has been away for 10 minutes](absent-front-loses-output.md) | K24 | fixed |
| [A test's agent got a SIGKILL that was meant for another process](agent-killed-through-a-stale-id.md) | K129 | fixed |
| [`mpi_minimum_memory_alignment` was ignored](alignment-hint-ignored.md) |  | fixed |
| [mpifort refuses an allocated pointer if any dummy pointer is aimed at a component](allocated-pointer-is-refused-beside-a-view.md) |  | fixed |
| [A legal alltoall between interleaved fields copies its whole input](alltoall-of-interleaved-fields-copies-its-input.md) |  | fixed |
| [An evicted machine of a `--join` ended a half-done job with 0](eviction-under-join-ends-the-job.md) |  | fixed |
| [With `--join`, machines exited with 0 after another had lost output](lost-output-passes-for-success.md) |  | fixed |
| [After a restart, results on the standard output could come twice, with exit code 0](restart-repeats-output-that-differs.md) |  | fixed |
| [A restarted job that is right exited with 1 if it printed all its earlier lines again](resumed-job-taken-for-a-repeat.md) |  | fixed |
| [One line of another rank lets a restarted filter succeed with results twice](another-ranks-line-hides-a-repeat.md) |  | fixed |
| [With gfortran 12, an associate name for a pointer that got its gaps through a dummy argument sent other elements](associate-name-of-a-passed-pointer.md) |  | fixed |
| [With gfortran 12, an associate name for a pointer to a component sent other elements](associate-name-of-a-pointer.md) | K3 | fixed |
| [A datatype's attribute callback runs on the progress thread](attribute-callback-on-progress-thread.md) |  | fixed |
| [A nonblocking collective stalls for up to 32 ms while a rank computes](background-collective-stalls-32-ms.md) |  | fixed |
| [A rank that could not see the file read half an atomic write](blind-reader-gets-a-torn-write.md) |  | fixed |
| [A broadcast from two roots succeeds with different values](broadcast-from-two-roots-succeeds.md) |  | fixed |
| [Cancelling a persistent send to `MPI_PROC_NULL` aborts the rank](cancel-of-send-to-null-aborts.md) |  | fixed |
| [Rank 0's lines were cut in two if it printed through a buffer](buffered-lines-of-rank-0-are-split.md) |  | fixed |
| [After a call on a null communicator, collectives got the data of the one before](call-on-null-communicator-shifts-the-data.md) | K6 | fixed |
| [A send that was copied before it left cannot be cancelled](cancel-fails-after-a-burst-without-overflow.md) | K99 | fixed |
| [A send in the pool cannot be cancelled after a later overflow](cancel-fails-after-later-overflow.md) |  | fixed |
| [The cancel of a later send erases a probe's answer](cancel-of-a-later-send-erases-a-probes-answer.md) |  | fixed |
| [A cancelled buffered send was freed while its data was being sent](cancelled-ibsend-freed-while-streaming.md) |  | fixed |
| [A cancelled step hung a job without a silence limit](cancelled-step-hangs-without-a-limit.md) |  | fixed |
| [`MPI_Cart_sub` gave `MPI_COMM_NULL` if it kept no dimension](cart-sub-of-no-dimensions-gives-null.md) |  | fixed |
| [A failed `sluice check` exited with 0 on machine 1](check-exits-0-on-machine-1.md) |  | fixed |
| [A closed terminal failed a sound job](closed-terminal-fails-a-sound-job.md) |  | fixed |
| [A lane that closed during a commit delivered a packet twice](closing-lane-delivers-a-packet-twice.md) |  | fixed |
| [A send that was reported complete could still be cancelled](completed-send-is-cancelled-after-get-status-any.md) |  | fixed |
| [With gfortran 12 or 13, g%z%im sends other numbers through a type-bound procedure](complex-part-through-a-bound-procedure.md) |  | fixed |
| [With gfortran 12 or 13, g%z%im sent other numbers through a procedure of the program](complex-part-through-a-wrapper.md) |  | fixed |
| [A complex product that overflowed became NaN](complex-product-loses-infinity.md) |  | fixed |
| [The report missed a connection that was lost under a push](connection-lost-under-a-push-not-counted.md) | K112 | fixed |
| [On FUSE, writing a copy made by `cp -a` erases its torn original's note](copy-mends-its-torn-original-on-fuse.md) |  | fixed |
| [A torn file in an overlay's lower layer was read without an error](copy-up-drops-a-torn-note.md) |  | fixed |
| [Under `srun`, a crash of the first node's only rank left no line](crash-of-rank-0-leaves-no-line-under-srun.md) |  | fixed |
| [A start on a crowded host failed, because an agent took its own slowness for a stop](crowded-start-is-taken-for-a-stop.md) |  | fixed |
| [The report blamed a sender for a collector that was cut off](cut-collector-gets-a-sender-blamed.md) | K109 | fixed |
| [A parent that is cut off with the collector gets a sound machine blamed](cut-parent-blames-a-sound-child.md) | K75 | fixed |
| [A window showed bytes that had not been authenticated](damaged-bytes-show-in-a-window.md) | K82 | fixed |
| [A keeper that woke gave a sound machine's seat to a spare](woken-keeper-unseats-a-sound-machine.md) |  | fixed |
| [Under Slurm, a dead spare failed the start](dead-spare-fails-the-start.md) |  | fixed |
| [A dead spare turned Slurm's SIGTERM into lost machines](dead-spare-turns-sigterm-into-lost-machines.md) |  | fixed |
| [The deadlock notice denied that a larger pool would help](deadlock-notice-denies-that-a-pool-helps.md) |  | fixed |
| [The manual gave a wrong first number for the library's descriptors](descriptors-below-documented-range.md) |  | fixed |
| [`MPI_Win_detach` returned while a get was still reading the memory](detach-leaves-the-server-in-the-memory.md) |  | fixed |
| [A storm of dials choked starts on a thousand machines](dials-choke-a-cold-start.md) | K126 | fixed |
| [A program that opens a bare `libmpi.so` gets the MPICH of its `RPATH`](dlopen-of-bare-libmpi-escapes-the-redirect.md) |  | fixed |
| [Half an atomic write is still read by a job that had the file open, or after a rename](earlier-opening-reads-a-torn-write.md) |  | fixed |
| [A harmless cut shortly before another machine's loss got the wrong machine named, and replaced](earlier-short-cut-gets-a-sound-machine-replaced.md) |  | fixed |
| [One request for a checkpoint let a job outlive its launcher](early-request-turns-off-the-launcher-watch.md) |  | fixed |
| [A spare that was started early shortened the time limit, and the job exited with 0](early-spare-shortens-the-time-limit.md) |  | fixed |
| [Ranks that disagreed about a collective had equal stamps](equal-stamps-hide-a-mismatch.md) | K7 | fixed |
| [A call of check(ierror) after MPI_Irecv hid a request on the compiler's copy of points%x](error-check-hides-a-request-on-a-copy.md) |  | fixed |
| [A start failed after 29 s if all its slow paths were that slow](evenly-cold-network-fails-a-start.md) |  | fixed |
| [With its restarts used up, a front asked for a rerun while a lost machine still had its lease](exit-75-comes-before-the-leases-end.md) |  | fixed |
| [`-x DISPLAY` was accepted and had no effect](exported-display-dropped.md) |  | fixed |
| [`external32` silently cut values that did not fit](external32-shortens-long.md) | K29 | fixed |
| [Under another launcher, a failed sync of the report's folder leaves a report of success](failed-sync-leaves-a-report-of-success.md) |  | fixed |
| [A fetch into its own operand is wrong on one machine](fetch-into-its-own-operand-is-wrong.md) |  | fixed |
| [`MPI_File_open` raised a floating-point exception](file-open-raises-inexact.md) |  | fixed |
| [A host that had finished let a rerun start beside another host's last process](finished-host-takes-the-sign-down-too-early.md) |  | fixed |
| [A job that has finished in time exits with 124 or 143](finished-job-meets-its-time-limit.md) |  | fixed |
| [A finished job ran again if an idle host shut down](finished-job-runs-again-after-a-shutdown.md) |  | fixed |
| [A forked child's `MPI_Finalize` took its rank's messages](forked-child-finalizes-the-rank.md) |  | fixed |
| [A forked child that freed a request ended the job](forked-child-frees-a-request.md) |  | fixed |
| [A forked child hangs in `MPI_File_close`](forked-child-hangs-closing-a-file.md) |  | fixed |
| [A request on the copy of points%x is still lost under an ASYNCHRONOUS name, or through an initialised pointer](fortran-asynchronous-name-is-lost.md) |  | fixed |
| [mpifort refuses points%x for a procedure that waits in a statement's second call, or in a call above the request](fortran-untaken-request-is-refused.md) |  | open |
| [Receives into the elements of an assumed-shape argument are lost if the caller passes points%x](fortran-element-of-target-dummy-is-lost.md) |  | fixed |
| [In Fortran, MPI_Fetch_and_op and MPI_Compare_and_swap lost a result that went to a section](fortran-fetch-loses-result.md) |  | fixed |
| [Under mpif.h, MPI_Get and MPI_Put of a section used freed memory](fortran-get-fills-freed-copy.md) |  | fixed |
| [A request on the copy of points%x is lost if a block or ASSOCIATE reuses the argument's name](fortran-hidden-name-is-lost-again.md) |  | fixed |
| [A request through a pointer with an initial target is lost after any IF](fortran-initial-target-now-loses-the-request.md) |  | fixed |
| [MPI_Iscatterv of blocks of a packed section takes memory by the square of the field's size](fortran-iscatterv-of-blocks-exhausts-memory.md) |  | fixed |
| [Each nonblocking send of a face copies the whole field, if the caller's section was packed](fortran-isend-copies-the-whole-packed-field.md) |  | fixed |
| [A program that names MPI_IN_PLACE does not link with -mcmodel=large](fortran-large-code-model-does-not-link.md) |  | fixed |
| [A local Fortran buffer still kept its old value in sources that `mpifort` spared](fortran-local-buffer-still-stale.md) |  | fixed |
| [An option of `mpifort` made gfortran copy a section of one element](fortran-one-element-section-is-now-copied.md) |  | fixed |
| [call post(u(2,:)) loses data with no error, unless the lost request is the last one and on the first element](fortran-only-last-request-on-a-copy-is-watched.md) |  | fixed |
| [With -flto or across shared libraries, a Fortran fault that takes two sources moves wrong data with no error, such as, with gfortran 12, a pointer that another source points to a component of an allocatable array](fortran-pair-hidden-from-the-linker.md) |  | fixed |
| [With a Fortran module, MPI_Put of a + 1 or of points%y was refused](fortran-put-of-expression-refused.md) |  | fixed |
| [Legal Fortran is refused if an asynchronous pointer has another target than the argument](fortran-untaken-request-is-refused.md) |  | open |
| [A request on the copy of points%x is lost if the procedure uses its argument under another name](fortran-request-under-another-name-is-lost.md) |  | fixed |
| [Under mpif.h, sending a row of a constant array crashes the rank](fortran-row-of-a-constant-crashes.md) |  | fixed |
| [In Fortran, a nonblocking send of up to 32 bytes from a GPU's memory crashed](fortran-short-gpu-send-crashes.md) |  | fixed |
| [A Fortran request loses its data with no error if its buffer is the compiler's copy of points%x, handed on through two procedures, a type-bound one, or one that also waits for other requests](fortran-stack-copy-through-two-procedures.md) | K2 | fixed |
| [mpifort refuses points%x for a procedure that waits in an internal one, or under an associate name](fortran-untaken-request-is-refused.md) |  | open |
| [Deallocating a freed window's memory ends a Fortran job, if C or another thread freed the window](fortran-window-freed-elsewhere-ends-job.md) |  | fixed |
| [Under mpif.h, a window or an attached buffer on a section lay in freed memory](fortran-window-on-freed-copy.md) |  | fixed |
| [In Fortran, deallocating a buffer that has only just been attached ends the job](freeing-an-unused-attached-buffer-ends-the-job.md) |  | fixed |
| [A short freeze excused a long cut](freeze-excuses-a-cut.md) | K109 | fixed |
| [A frozen rank's file lock held up the next attempt](frozen-ranks-file-lock-blocks-the-restart.md) |  | fixed |
| [On a full Btrfs, a failed `MPI_File_write_shared` does not put the pointer back](full-disk-leaves-a-hole-at-the-shared-pointer.md) |  | fixed |
| [`MPI_T_init_thread` aborted a rank whose heap was full](full-heap-aborts-the-tool-interface.md) |  | fixed |
| [A full heap on one rank hung `MPI_Win_create`, and aborted the first file call](full-heap-hangs-a-new-window.md) |  | fixed |
| [A log whose disk was full for a while had a glued line, and no word of its gap](full-log-gets-a-silent-gap.md) |  | fixed |
| [`MPI_Get_accumulate` refused an origin that was shorter than the target](get-accumulate-short-origin.md) |  | fixed |
| [A get overtook the same rank's accumulate](get-overtakes-accumulate.md) |  | fixed |
| [A datatype over two neighbouring arrays on a GPU ended the job](gpu-adjacent-arrays-end-job.md) |  | fixed |
| [A message that arrived during the capture of a CUDA graph ended the job](gpu-graph-capture-ends-job.md) |  | fixed |
| [A datatype over a managed array and a host array ended the job](gpu-managed-beside-host-ends-job.md) |  | fixed |
| [A send after a plain `cudaMemcpy` could carry the buffer's old data](gpu-send-overtakes-plain-copy.md) |  | fixed |
| [After SIGTERM with a long `--grace`, a woken host still overwrote a rerun's result](grace-outlasts-the-sign-for-reruns.md) |  | fixed |
| [Ranks on other hosts got a `TMPDIR` that only the first host has](grid-engine-tmpdir-missing.md) |  | fixed |
| [A job with no fault reports lost connections](healthy-job-reports-lost-connections.md) |  | fixed |
| [With `--library system`, a rank that had exited could lose the blame to a victim](held-exit-loses-the-blame.md) |  | fixed |
| [In a heterogeneous Slurm allocation all ranks ran on its first part](heterogeneous-allocation-uses-one-part.md) |  | fixed |
| [`-host localhost` before each of several programs was refused](host-for-each-program-is-now-refused.md) |  | fixed |
| [A program that Sluice's `mpicc` had built could run on MPICH, and there each rank alone](mpicc-program-runs-on-mpich.md) |  | fixed |
| [A static link took the system's MPICH, and Slurm's option for `srun` was given to ssh](static-link-and-slurms-option.md) |  | fixed |
| [MPICH's variables for ssh and for ports were ignored](mpichs-ssh-options-are-ignored.md) |  | fixed |
| [The shutdown of a job's only host gave exit code 0 if that host had two names](host-under-two-names-shuts-down-with-0.md) |  | fixed |
| [Under another launcher, `SLUICE_TIME_LIMIT` did nothing](hosted-job-ignores-the-time-limit.md) |  | fixed |
| [Under another launcher, a watch gives 0 although a rank fails after `MPI_Finalize`](hosted-watch-ends-at-finalize.md) |  | fixed |
| [An idle connection kept waking its rank during a long recovery](idle-connection-wakes-a-stopped-rank.md) |  | fixed |
| [A cut of an idle path is told only 20 s after its next message](idle-path-cut-told-late.md) | K67 | fixed |
| [Short cuts of an idle path ended a healthy job](idle-path-misses-short-gaps.md) |  | fixed |
| [With gfortran 12 and a module, z%im as a buffer crashed the compiler, and no cure was named](imaginary-part-crashes-mpifort.md) |  | fixed |
| [No rank started if Sluice's own path had a link on the front's host alone](install-path-through-symlink.md) |  | fixed |
| [A flap of the chosen interface ended a join](interface-flap-in-join-ends-job.md) |  | fixed |
| [After a probe has answered, `MPI_Irecv` can wait for a paused sender](irecv-waits-for-a-paused-sender.md) |  | fixed |
| [With --join, ranks of two attempts ran at once](join-attempts-overlap.md) |  | fixed |
| [With `--join --restarts`, a rerun did not wait for the ranks of a killed `sluice run`](join-restarts-rerun-does-not-wait.md) |  | fixed |
| [With `--join` and no restarts, a shutdown gave 143 or 1](join-shutdown-gives-143.md) |  | fixed |
| [With `--join`, a shutdown that reached the sweeper last was not outlived](join-shutdown-races-the-sweeper.md) |  | fixed |
| [Two short faults of a machine add up if its parent is cut off between them](judges-cut-joins-two-short-faults.md) | K48 | fixed |
| [After a lost front, a keeper leaves before the ranks' last output is saved](keeper-leaves-before-output-is-saved.md) |  | fixed |
| [A keeper took its dead front's port, and no keeper believed in that death](keeper-takes-its-dead-fronts-port.md) |  | fixed |
| [After a keeper's own SIGTERM, a woken host overwrote a rerun's result](keepers-sigterm-outlasts-the-sign.md) |  | fixed |
| [A kept SIGUSR1 killed a program that was starting a child](kept-signal-kills-a-program-that-spawns.md) |  | fixed |
| [A kept SIGUSR1 killed the next attempt if its handler came late](kept-sigusr1-kills-the-restart.md) |  | fixed |
| [A job whose front was killed ran on beside its rerun](killed-fronts-job-runs-on-beside-the-next.md) |  | fixed |
| [A job ran on after both processes of `srun` had been killed](killed-srun-leaves-the-job-running.md) |  | fixed |
| [With `--label`, the rest of a broken line had no label](label-lost-after-a-broken-line.md) |  | fixed |
| [In a job array, the last task's rerun waited for the steps of the other tasks](last-array-task-waits-for-its-siblings.md) |  | fixed |
| [SIGTERM failed a job whose scripts had all exited with 0](late-sigterm-fails-finished-scripts.md) |  | fixed |
| [`-host localhost` before a later program moves the whole job off the scheduler's hosts](later-localhost-takes-the-whole-job.md) |  | fixed |
| [The later of two equal receives got a message, and the earlier was then cancelled](later-receive-passes-an-aimed-one.md) |  | fixed |
| [Jobs that run within one Slurm step share a report's name](launches-in-one-step-share-a-report.md) |  | fixed |
| [The links take the port of `--metrics`, and the job fails](links-take-the-metrics-port.md) |  | fixed |
| [`MPI_Win_flush_local` did not order accesses to mapped memory](local-flush-has-no-fence.md) |  | fixed |
| [With --restarts, a long checkpoint was killed within its grace](long-checkpoint-is-killed-with-restarts.md) | K27 | fixed |
| [On FUSE, two files with long names that begin alike shared their notes of torn writes](long-names-share-their-torn-notes.md) |  | fixed |
| [A start failed if Slurm's controller was away for 15 s just after the launch](look-at-steps-blocks-the-front.md) |  | fixed |
| [After a node's loss, the allocation's next run hung](lost-node-hangs-the-next-run.md) |  | fixed |
| [Under Slurm, the loss of a job's only node gave 1](lost-only-node-does-not-give-75.md) |  | fixed |
| [After its PMIx bridge was killed, a failed job made `srun` exit with 0](lost-pmix-bridge-turns-a-failure-into-0.md) |  | fixed |
| [A machine 0 that comes back at a new address is never called](machine-0-at-a-new-address-is-never-called.md) |  | fixed |
| [With --join, a machine that is cut off for long does not stay as a spare](machine-back-after-95-s-is-no-spare.md) |  | fixed |
| [`MPI_Type_match_size` misses the types that MPICH 5 has added](match-size-misses-mpich-5s-types.md) |  | fixed |
| [--metrics ended a job at its restart](metrics-address-ends-a-restart.md) |  | fixed |
| [With `--metrics`, the same line was refused after `sluice run` had been killed](metrics-refuse-the-rerun.md) |  | fixed |
| [After `module load sluice`, `man` found none of the system's pages](module-hides-the-man-pages.md) |  | fixed |
| [Under `sbatch -n 6`, `mpiexec` without `-n` ran one rank](mpiexec-runs-one-rank-in-an-allocation.md) |  | fixed |
| [Under `sbatch -N 3`, `mpiexec` ran one rank](mpiexec-runs-one-rank-under-sbatch-nodes.md) |  | fixed |
| [Under mpif.h, mesh(k)%p that pointed to a component sent other elements](mpifort-misses-a-direct-component-pointer.md) |  | fixed |
| [Ranks for a host of our name in another domain ran on this host](namesake-host-runs-here.md) |  | fixed |
| [A helper in another PID namespace was taken for the program](namesake-taken-for-program.md) | K28 | fixed |
| [The optimiser keeps a local Fortran buffer in a register across MPI_Wait, so NAS CG is wrong with gfortran 16](nas-cg-is-wrong-with-gfortran-16.md) |  | fixed |
| [`MPI_Neighbor_allgatherv` accepted too little data](neighbor-allgatherv-accepts-too-little.md) |  | fixed |
| [Neighbourhood collectives in one buffer gave wrong data](neighbour-collectives-in-one-buffer-give-wrong-data.md) |  | fixed |
| [The next job of an allocation read half the checkpoint of a killed front's ranks](next-job-overlaps-a-living-step.md) |  | fixed |
| [No restart if a machine's forwarder died first](no-restart-if-the-forwarder-dies-first.md) |  | fixed |
| [The root of nonblocking collectives runs 2,032 operations ahead](nonblocking-root-runs-2032-ahead.md) |  | fixed |
| [A job runs on after another launcher has died](nothing-watches-the-launcher.md) | K76 | fixed |
| [Under mpif.h with -Ofast, a nonblocking call on a row lost its data](ofast-halo-request-loses-its-data.md) |  | fixed |
| [After a cut, old news kept a machine of a finished `--join` job waiting](old-news-keeps-a-cut-off-keeper-waiting.md) |  | fixed |
| [A rank of an old attempt passed a barrier](old-rank-passes-a-collective.md) |  | fixed |
| [A front asked for a rerun while its job went on](one-host-job-runs-on-after-exit-75.md) | K58 | fixed |
| [A Slurm job of one node listens on every interface](one-node-batch-job-listens-to-all.md) |  | fixed |
| [One early SIGUSR1 came again at every restart](one-request-comes-again-at-every-restart.md) |  | fixed |
| [An open erases the note of a live atomic append](open-erases-a-live-writers-note.md) |  | fixed |
| [Under Kubernetes' MPI operator, `mpiexec` ran one rank on each worker whatever its slots](operator-slots-ignored.md) |  | fixed |
| [After a loss within an ordered write, survivors cannot save through the shared pointer](ordered-write-still-blocks-the-save.md) |  | fixed |
| [Another program's ranks held up a start](orphans-of-another-program-fail-a-start.md) |  | fixed |
| [Past a full pool, the receive of another message erases a probe's answer](other-receive-erases-a-probes-answer.md) |  | fixed |
| [A write to other bytes mended a torn one](other-record-mends-a-torn-write.md) |  | fixed |
| [An outer launcher's `PMI_PORT` gets a sound nested job refused](outer-pmi-port-refuses-a-nested-job.md) | K62 | fixed |
| [A report told of success although the output after Slurm's SIGTERM was lost](output-after-slurms-sigterm-is-lost.md) |  | fixed |
| [A collective read of overlapping stretches goes past the aggregators](overlapping-read-bypasses-aggregators.md) |  | fixed |
| [One paused origin stopped all one-sided traffic at its target](paused-origin-stalls-target.md) |  | fixed |
| [Cuts of two racks still added up if their witnesses paused](paused-witness-tells-no-outage.md) | K51 | fixed |
| [Two machines that pause in turn end a healthy job once their connection is reset](pauses-in-turn-kill-the-job.md) | K48 | fixed |
| [`sluice status` calls a reader that waits for a lock running](pausing-reader-is-not-shown-waiting.md) | K43 | fixed |
| [Past a full pool, a pending receive made the next one miss the probed message](pending-receive-suspends-a-probes-answer.md) |  | fixed |
| [Under `srun --mpi=pmix`, a lost agent has the survivors killed in their grace](pmix-bridge-kills-survivors-in-their-grace.md) |  | fixed |
| [Under `srun --mpi=pmix`, a raised `SLUICE_JOIN_TIMEOUT` has no effect](pmix-ignores-a-raised-join-timeout.md) |  | fixed |
| [Under `srun --mpi=pmix`, a rank's crash has the survivors killed as they save](pmix-kills-survivors-of-a-crashed-rank.md) |  | fixed |
| [Under mpif.h, mesh%p that another procedure had pointed to a component sent other elements](pointer-component-through-a-procedure.md) | K1 | fixed |
| [Under mpif.h, a dummy pointer that was given points%y sent other elements](pointer-dummy-given-a-component-sends-other-elements.md) |  | fixed |
| [Under mpif.h, a pointer to a component of an allocatable array sent other elements](pointer-into-allocatable-points-sends-other-elements.md) |  | fixed |
| [`-ppn N` gave a host N ranks for each time that it was named](ppn-counts-a-repeated-host-twice.md) |  | fixed |
| [Two tests took another process for one that had outlived their job](process-seemed-to-outlive-its-job.md) | K121 | fixed |
| [A short cut of a rack with a root was laid to a sound machine outside it](rack-cut-blames-a-sound-machine.md) |  | fixed |
| [With a raised silence limit, a killed front's job outlasted its rerun's wait](raised-limit-outlasts-the-reruns-wait.md) |  | fixed |
| [A rank that could not be killed held a failed job for ever](rank-in-a-hung-file-system-hangs-the-job.md) |  | fixed |
| [A rank stayed on a core that another program kept busy](rank-stays-on-a-busy-core.md) |  | fixed |
| [Half an atomic write was read from a read-only mount](read-only-folder-hides-a-torn-write.md) |  | fixed |
| [With gfortran 12, w%z%re as a buffer moved both parts](real-part-of-a-component-sends-both-parts.md) |  | fixed |
| [A machine that has rebooted does not become a spare](rebooted-machine-is-no-spare.md) |  | fixed |
| [Under Slurm, a node's reboot killed the whole job](rebooted-node-kills-the-whole-job.md) |  | fixed |
| [After a spare's reboot, the allocation's next job does not start](rebooted-spare-blocks-the-next-job.md) |  | fixed |
| [A Fortran MPI_Reduce into a(:, indices) succeeded and changed nothing](receive-into-chosen-columns-is-lost.md) |  | fixed |
| [A Fortran receive into a(indices) succeeded and changed nothing](receive-into-vector-subscript-is-lost.md) |  | fixed |
| [Moving integers raised a floating-point exception](reduction-raises-float-flag-and-traps.md) |  | fixed |
| [Two short refusals of connections count as one long one](refusals-add-up-across-a-pause.md) | K52 | fixed |
| [Two short refusals add up in a start, or with no silence limit](refusals-add-up-in-a-start.md) |  | fixed |
| [Short refusals at the front's port failed a healthy job](refused-front-ignores-limit-and-own-pause.md) |  | fixed |
| [Two attempts overlap if a firewall refuses a host as it shuts down](refused-hosts-grace-outlasts-the-restart.md) |  | fixed |
| [`MPI_Raccumulate` gives `MPI_ERR_NO_MEM` after it has taken effect](refused-raccumulate-has-taken-effect.md) |  | fixed |
| [An accumulate that named a cell several times lost additions](repeated-cells-lose-additions.md) |  | fixed |
| [`--hosts a,b,a,b` gave every rank the local rank 0](repeated-host-shares-local-ranks-and-cores.md) |  | fixed |
| [`--hosts a,b,a` placed the ranks on a, a and b](repeated-hosts-out-of-order.md) |  | fixed |
| [After `MPI_ERR_NO_MEM`, a repeated `MPI_File_set_atomicity` leaves the ranks out of step](repeated-set-atomicity-leaves-ranks-out-of-step.md) |  | fixed |
| [Rank 0's prompt or reply never appears if it has a multiple of 4,096 bytes](reply-of-whole-blocks-is-held.md) |  | fixed |
| [With a host that is named twice, the report named the wrong ranks](report-names-the-wrong-ranks.md) |  | fixed |
| [Under another launcher, the report claimed an exit code that it could not know](report-says-success-after-a-failed-exit.md) | K14 | fixed |
| [A Fortran request on a small section of constant size lost its data](request-on-a-stack-copy.md) |  | fixed |
| [A rerun misses old ranks on other hosts, or on its --join spares](rerun-misses-old-ranks-elsewhere.md) |  | fixed |
| [A rerun missed old ranks on its spare, or under another path](rerun-misses-the-orphan-sign.md) |  | fixed |
| [One reset of `srun`'s connection killed a sound job](reset-of-sruns-connection-kills-a-sound-job.md) |  | fixed |
| [A resumed program's new result is dropped if it equals what was printed before the loss](restart-drops-a-resumed-result.md) |  | fixed |
| [Over ssh, a restart's first line was glued to half a line of the last attempt](restart-glues-two-output-lines.md) |  | fixed |
| [A restart overwrites the results in an inherited file that is open for reading and writing](restart-overwrites-a-read-write-file.md) |  | fixed |
| [After a restart, each local machine reads all of an inherited queue](restart-reads-a-shared-queue-on-each-machine.md) |  | fixed |
| [A restart or a later job read half of an atomic write, with success](restart-reads-half-an-atomic-write.md) | K15 | fixed |
| [A restart read only the rest of `<(zcat traces.gz)` or `3< traces`](restart-reads-the-rest-of-a-pipe.md) |  | fixed |
| [With `--join`, a restart read only the rest of what was typed at a terminal](restart-reads-the-rest-of-a-terminal.md) |  | fixed |
| [A restart reads only the rest of an inherited file that the ranks both read and write](restart-reads-the-rest-of-a-written-file.md) |  | fixed |
| [After a restart, a filter's output had its first results twice](restart-repeats-a-filters-output.md) |  | fixed |
| [With `--restarts`, a job moves its shell's place in a list back, so shots run twice](restart-rewinds-the-shells-list.md) |  | fixed |
| [When Slurm resumes a job, `srun` can kill it for a fault long past](resumed-srun-kills-the-job.md) |  | fixed |
| [A new file inherited a deleted one's torn note with its inode](reused-inode-inherits-a-torn-note.md) |  | fixed |
| [Ranks in different rounding modes chose different algorithms](rounding-mode-deadlocks-an-alltoall.md) |  | fixed |
| [A torn write with gaps stays unreadable after every byte has been written again](same-writes-do-not-mend-a-torn-file.md) |  | fixed |
| [A program built with a sanitizer corrupted the heap](sanitized-program-corrupts-heap.md) |  | fixed |
| [Survivors could not save into a file that an earlier death had torn](save-after-failure-refused-on-a-torn-file.md) |  | fixed |
| [On NFS, only one survivor of a failed job could save its data](save-after-failure-refused-on-nfs.md) |  | fixed |
| [No job starts if `SLUICE_SSH` is a script that is named `ssh`](script-named-ssh-gets-an-option.md) |  | fixed |
| [On a full Btrfs, one more call before the program makes room leaves a torn record](second-failure-on-a-full-disk-leaves-the-hole.md) |  | fixed |
| [A second `-H` or `-hostfile` silently replaced the first](second-host-flag-drops-the-first.md) |  | fixed |
| [Under mpif.h, a name of SELECT RANK or SELECT TYPE for a strided array sent other elements](select-rank-or-type-name-ignores-strides.md) |  | fixed |
| [After a job has failed, a survivor cannot save its data through the shared file pointer](shared-pointer-calls-fail-after-a-failure.md) |  | fixed |
| [A pipe that only the user's shell reads prevents a restart over ssh](shells-pipe-prevents-a-restart-over-ssh.md) |  | fixed |
| [Under Slurm, a short cut fails the start](short-cut-fails-a-start-under-slurm.md) |  | fixed |
| [A short cut of the network split a line of machine 0](short-cut-splits-an-output-line.md) |  | fixed |
| [Short cuts of its two ends added up on an idle link](short-cuts-add-up-on-an-idle-link.md) |  | fixed |
| [A short fault failed a start over ssh](short-fault-fails-a-start-over-ssh.md) |  | fixed |
| [A host's shutdown passed for success once no restart was left](shutdown-in-last-attempt-exits-0.md) |  | fixed |
| [A shutdown that reaches a Python script first passes for success](shutdown-of-a-python-script-exits-0.md) |  | fixed |
| [The shutdown of the front's host ended a half-done job with 0](shutdown-of-the-fronts-host-exits-0.md) |  | fixed |
| [No restart followed a shutdown that reached the rank, then the agent, and then the keeper](shutdown-ranks-first-not-restarted.md) |  | fixed |
| [A shutdown that reaches the ranks first passes for success](shutdown-that-reaches-ranks-first-exits-0.md) |  | fixed |
| [Under `srun`, one node's shutdown passes for the job's success](shutdown-under-srun-passes-for-success.md) |  | fixed |
| [A shutdown was not outlived if the handler for SIGTERM exited](shutdown-with-exiting-handler-is-not-restarted.md) |  | fixed |
| [A shutdown was missed if a rank answered it first with `abort()`](sigabrt-hides-a-shutdown.md) |  | fixed |
| [The sign for reruns stayed up for the whole grace after the job had finished](sign-for-reruns-outlasts-a-finished-job.md) |  | fixed |
| [Signals missed a program in a PID namespace, or under a low `ulimit -n`](signals-miss-pid-namespace.md) | K25 | fixed |
| [Ranks were killed a second after SIGTERM, if the news of a failure had come first](sigterm-after-a-failure-cuts-the-grace.md) |  | fixed |
| [SIGTERM to one agent ended a half-done job with 0](sigterm-to-an-agent-passes-for-success.md) |  | fixed |
| [After SIGTERM, a joined job waits for spares that have left, and may lose its report](sigterm-waits-for-spares-that-have-left.md) |  | fixed |
| [SIGTSTP from a script does not stop ranks that have a keeper](sigtstp-misses-ranks-below-keepers.md) |  | fixed |
| [SIGUSR1 is lost if it meets a single stopped rank](sigusr1-lost-at-a-stopped-rank.md) |  | fixed |
| [SIGUSR1 was lost between two attempts](sigusr1-lost-before-a-restart.md) |  | fixed |
| [With --join, SIGUSR1 is lost within a second after a loss](sigusr1-lost-just-after-a-join-loss.md) |  | fixed |
| [In an allocation, a rerun waited for ever behind a killed front's `srun`](slurm-rerun-waits-behind-orphaned-srun.md) |  | fixed |
| [Under Slurm, a node that is unreachable at the start fails the job in spite of a spare](slurm-start-fails-despite-a-spare.md) |  | fixed |
| [Slurm's SIGUSR1 was lost just after a node's loss](slurms-sigusr1-lost-before-a-restart.md) |  | fixed |
| [Slurm's SIGUSR1 stopped at the keepers](slurms-sigusr1-stops-at-the-keeper.md) |  | fixed |
| [A sound file was refused because a later one of its old name was torn](sound-file-inherits-anothers-torn-note.md) |  | fixed |
| [After a long cut that heals, the error names a sound machine](sound-machine-is-blamed.md) | K75 | fixed |
| [A restart replaced a sound machine](sound-survivor-loses-its-ranks.md) |  | fixed |
| [A spare gave its ranks an old SIGUSR1](spare-gets-a-stale-sigusr1.md) |  | fixed |
| [With `--join`, a restarted rank 0 could get another input](spares-input-is-compared-by-size.md) |  | fixed |
| [With spares, a restart blames a sound machine for a cut of machine 0](spares-make-restarts-blame-sound-machine.md) |  | fixed |
| [A restart counted the records in an inherited scratch file twice](spool-on-an-inherited-file-is-summed-twice.md) |  | fixed |
| [The user's filters for `squeue` hide a lost node](squeue-variables-hang-a-start.md) |  | fixed |
| [A sound job printed `srun`'s notice of a short wait](sruns-notice-of-a-short-wait.md) | K110 | fixed |
| [`SLUICE_SSH="ssh -tt"` printed the job's secret](ssh-terminal-shows-the-secret.md) |  | fixed |
| [A script in `SLUICE_SSH` that asked for a terminal printed the job's secret](ssh-wrapper-shows-the-secret-again.md) |  | fixed |
| [A machine that was left over replaced a later run's report](stale-machine-overwrites-the-report.md) |  | fixed |
| [Refusals at the start ignored the limit and the job's own pause](start-refusal-ignores-limit-and-own-pause.md) |  | fixed |
| [`sluice status` denied a job that was restarting, and then hid the loss](status-denies-a-job-that-restarts.md) |  | fixed |
| [`sluice status` said "Overflows none" while the collector's machine was silent](status-says-no-overflows-beside-a-silent-machine.md) |  | fixed |
| [The jobs of one batch script delete each other's reports in spite of `%j`](steps-share-one-report-name.md) |  | fixed |
| [A stopped rank held up a neighbour that was writing to the same lane](stopped-rank-blocks-neighbour-on-closing-lane.md) |  | fixed |
| [A stranger on the fabric can disturb a job that uses libfabric](stranger-on-the-fabric.md) | K77 | fixed |
| [A job waited behind a dead step whose `srun`'s id had gone to another process](stranger-passes-for-a-dead-srun.md) |  | fixed |
| [A survivor's next atomic write erased the note of one that the job's failure had cut short](survivors-next-write-erases-its-torn-note.md) |  | fixed |
| [The sweeper missed ranks, which then ran for ever](sweeper-leaves-ranks-running.md) |  | fixed |
| [With `--library system`, ranks had no `SLUICE_RANK`](system-library-has-no-sluice-rank.md) |  | fixed |
| [The SIGHUP of systemd's shutdown ended the job for good](systemd-shutdown-prevents-restart.md) |  | fixed |
| [A large thread-local array overflowed the stack of the progress thread](threadprivate-array-crashes-library-thread.md) |  | fixed |
| [The time limit held only while ranks ran](time-limit-is-missed-at-the-edges.md) |  | fixed |
| [A `TMPDIR` that the ranks make themselves is dropped, even with `-x TMPDIR`](tmpdir-to-be-made-is-dropped.md) |  | fixed |
| [A congested job dialled more often than it needed to](too-many-dials-under-congestion.md) | K105 | fixed |
| [An alltoall in one buffer was not refused if its datatypes differed](transpose-in-one-buffer-is-not-refused.md) |  | fixed |
| [With `--restarts`, two jobs that take shots from one inherited list each run all of them](two-jobs-read-one-queue-twice.md) |  | fixed |
| [Two machines that rebooted were not reported](two-rebooted-machines-are-not-reported.md) |  | fixed |
| [A limit on bursts of UDP hides a dead path](udp-rate-limit-hides-dead-path.md) | K68 | fixed |
| [Over ssh the ranks had a fresh login's umask, and not the user's](umask-is-lost-over-ssh.md) |  | fixed |
| [The memory sum left out the ranks' unfinished lines](unfinished-lines-outside-the-memory-sum.md) |  | fixed |
| [A spare that lacked the program ended the job](unfit-spare-ends-the-job.md) |  | fixed |
| [SIGTERM to a keeper that cannot reach the front ends the job without a restart](unheard-keepers-sigterm-ends-the-job.md) |  | fixed |
| [On FUSE, ranks could write to different files of one name, and a sync left new folders out](unknown-file-system-is-trusted.md) | K16 | fixed |
| [One pointer to a component made mpifort refuse buffers that could not be it](unrelated-pointer-refuses-a-buffer.md) |  | fixed |
| [A frozen rank's other processes outlive the lease if it has closed its descriptors](untethered-processes-outlive-the-lease.md) |  | fixed |
| [A watch gave 0 for a job whose output or report was lost](watch-says-0-for-a-failed-job.md) |  | fixed |
| [A watch on a machine that had been cut off gave 75 for a job that had finished](watch-says-75-for-a-job-that-finished.md) |  | fixed |
| [A watch told the end of a job that went on](watch-tells-the-end-of-a-job-that-restarts.md) |  | fixed |
| [`-wdir` was refused unless every host had both it and the shell's folder](wdir-needs-both-folders-everywhere.md) |  | fixed |
| [Past a full pool, a wider probe's answer replaces a contested one](wider-probe-takes-over-a-contested-answer.md) |  | fixed |
| [After an overflow, a wildcard receive gets another message than its probe reported](wildcard-receive-misses-the-probed-message.md) |  | fixed |
| [The errors of windows had no names](window-errors-have-no-names.md) |  | fixed |
| [A frozen host woke and overwrote the result of a rerun, which exited with 0](woken-host-spoils-a-rerun.md) |  | fixed |
| [A woken machine replaces the report of a rerun](woken-machine-replaces-a-reruns-report.md) |  | fixed |
| [A rank of a frozen machine woke and replaced a newer checkpoint](woken-rank-writes-beside-the-new-attempt.md) | K18 | fixed |
| [Without `--restarts`, a frozen host woke and wrote into the rerun's file](woken-rank-writes-into-a-rerun.md) |  | fixed |
| [Under `--join`, a lost first rack ended the job, and after three losses so did a cut of 7 s](lost-doors-are-called-in-turn.md) |  | fixed |
| [A machine with a dead data card was seated again until the restarts were used up](dead-card-uses-up-the-restarts.md) |  | fixed |
| [Nothing told of a lost spare](lost-spare-is-silent.md) |  | fixed |
| [A host's shutdown was reported as a signal to `sluice run`](shutdown-blamed-on-sluice-run.md) |  | fixed |
| [Hosts did not find a front that is behind NAT](front-behind-nat-is-not-found.md) |  | fixed |
| [In two more cases a front exited with 75 while old ranks could run](exit-75-before-other-leases-end.md) |  | fixed |
| [In an allocation, the next job could begin while a cancelled step's ranks were still dying](next-step-meets-cancelled-ranks.md) |  | fixed |
| [Ranks on other hosts ran in another folder, if the working directory's path had a link](workdir-through-symlink.md) |  | fixed |
| [Below a wrapper, the time limit was taken for a crash](wrapped-job-restarts-after-its-time-limit.md) |  | fixed |
| [A program that was killed below a wrapper was not restarted](wrapped-rank-killed-is-not-restarted.md) |  | fixed |
| [A healthy job was told that a process had died in an atomic write](write-in-a-gap-leaves-a-false-torn-note.md) |  | fixed |
| [`MPI_Wtime` raised `FE_INEXACT`](wtime-raises-inexact.md) |  | fixed |
| [A kept SIGUSR1 could kill the ranks of the next attempt](kept-signal-kills-the-next-attempt.md) |  | fixed |
| [A collector aborted when 4,096 messages had passed a long one](passing-limit-aborts-a-collector.md) |  | fixed |
| [A job hung when two words about a lane's end passed each other](lane-end-passes-its-answer.md) |  | fixed |
| [If another program alters the shared pointer's hidden file, the error comes only at the sync or the close](altered-count-is-reported-late.md) | K17 | no bug |
| [OpenCoarrays' Burgers example fails in some runs](burgers-example-has-a-race.md) | K131 | no bug |
| [A rank's children inherit some of libfabric's descriptors](children-inherit-a-providers-descriptors.md) | K87 | no bug |
| [A collector of 32,768 ranks takes 111 MB, where the aim was 100](collector-misses-an-aim-for-memory.md) | K95 | no bug |
| [Some programs behave otherwise than on MPICH](differences-from-mpich.md) | K98 | no bug |
| [An `MPI_Scatterv` without data but with two roots fails the job in `MPI_Finalize`](empty-scatterv-fails-finalize.md) |  | no bug |
| [A failed job leaves the hidden files of MPI-IO behind](failed-job-leaves-hidden-files.md) | K101 | no bug |
| [A lack of memory or a bad GPU buffer in the middle of an operation ends the job](fault-in-mid-operation-ends-the-job.md) | K47 | no bug |
| [Tests that failed through a fault of their rig](faults-of-the-tests-rigs.md) | K104, K111, K113, K114, K116, K117, K118, K130 | no bug |
| [Floating-point accumulates from several origins have no fixed order](float-accumulates-have-no-fixed-order.md) | K21 | no bug |
| [Messages and figures can be read by others](messages-are-not-private.md) | K78, K79 | no bug |
| [Ranks that do not make the same collective call wait for ever](mismatched-collectives-wait.md) | K38, K39, K40, K41 | no bug |
| [OpenCoarrays reads a get's buffer too early](opencoarrays-reads-a-get-too-early.md) | K23 | no bug |
| [Another process's lock on a file holds up the calls that lock it](outside-lock-delays-file-calls.md) | K46 | no bug |
| [Some parts have never run on real hardware](parts-that-have-not-run-on-hardware.md) | K102 | no bug |
| [A hang with a rank that polls is not announced](polling-hang-is-not-announced.md) | K42 | no bug |
| [A process that is held for over 10 s fails the job](process-held-for-over-10-s-fails-the-job.md) | K63, K64 | no bug |
| [A program that relies on unlimited buffering blocks](program-relies-on-buffering.md) | K37 | no bug |
| [A job is refused if another user has taken its report's name](reports-name-is-taken.md) | K86 | no bug |
| [An empty inbox looks full while its reader rewinds it](rewind-makes-an-inbox-look-full.md) | K127 | no bug |
| [Loads and stores in a shared window go on during a recovery and after a failure](shared-window-goes-on-after-a-failure.md) | K22 | no bug |
| [A signal could hit a process that had got the id of one of ours](signal-hits-a-reused-id.md) | K85 | no bug |
| [Some jobs cannot be restarted](stated-limits-of-restarts.md) | K100 | no bug |
| [A stray store can change a message in transit](stray-store-into-a-message.md) | K19 | no bug |
| [Tests that ask for more than is promised can fail on a crowded host](tests-that-need-a-quiet-host.md) | K107, K108, K119 | no bug |
| [A user's `srun sluice run` fails although a spare has saved the job](users-srun-fails-after-a-restart.md) |  | no bug |
| [The job's protection is no better than its secret](what-the-secret-rests-on.md) | K80, K81, K84 | no bug |
| [A test that sends 9.4 MiB to a busy rank fails with small rings](wide-machine-has-less-slack.md) | K128 | no bug |
| [A shutdown uses up a restart if an added host replaces it](added-host-wipes-out-a-planned-departure.md) |  | fixed |
| [A program for Open MPI fails after it has opened `libmpi.so` by that name](bare-libmpi-breaks-open-mpi-programs.md) |  | open |
| [A process outside the job that has a rank's output open holds up its end](borrowed-output-pipe-holds-up-the-job.md) |  | open |
| [Some calls that only Open MPI accepts end the job](calls-that-open-mpi-accepts-end-the-job.md) |  | open |
| [After an overflow, cancelling many sends takes quadratic time](cancels-walk-the-backlog.md) |  | fixed |
| [Receives from any source with ever new tags take quadratic time](changing-wildcards-walk-the-pool.md) |  | fixed |
| [The stack of a rank in a container can name the host's functions](contained-rank-gets-another-files-stack.md) |  | open |
| [With libfabric's `tcp`, one flipped bit can crash a rank](damaged-bit-crashes-a-libfabric-rank.md) |  | open |
| [With several cards, one flipped bit can crash a rank](damaged-turn-mark-ends-the-job.md) |  | open |
| [A card that damages packets ends the job, though there is another](damaging-card-ends-the-job.md) |  | open |
| [A dead card is often blamed on machine 0](dead-card-blames-a-sound-machine.md) |  | open |
| [A dead path to the front's host ends the job](dead-path-to-the-first-host-ends-the-job.md) |  | open |
| [Each message wakes every thread that waits in MPI](each-message-wakes-every-thread.md) |  | fixed |
| [The eviction of machine 0 uses up a restart](eviction-of-machine-0-uses-up-a-restart.md) |  | fixed |
| [The death of the front's first card ends the job, if its cards share a subnet](fronts-dead-card-ends-the-job.md) |  | open |
| [A full disk under `--output-filename` counts as a lost machine](full-output-folder-counts-as-a-lost-machine.md) |  | open |
| [With `sbatch --gpus-per-task`, a node's ranks see only one GPU](gpus-per-task-leaves-a-node-one-gpu.md) |  | open |
| [In a hidden partition, the run after a node's reboot never starts](hidden-partition-hangs-the-next-run.md) |  | open |
| [Under `mpiexec`, a job that is stopped outside MPI can exit with 0](hosted-stop-outside-mpi-exits-0.md) |  | open |
| [If a shared folder on FUSE hangs, no rank can end, so the job neither exits nor restarts](hung-shared-folder-makes-every-host-unfit.md) |  | open |
| [An input that is edited on one of the job's machines before its first commit passes for its output](input-edited-before-the-first-commit.md) |  | open |
| [With `sbatch --gpus`, a run on fewer nodes than the job's is refused](job-wide-gpus-refuse-a-smaller-step.md) |  | open |
| [Machine 0 that is back at a new address spoils a finished job's report](machine-0-back-at-a-new-address-spoils-the-report.md) |  | open |
| [Under `--join`, a machine that is back at a new address is not found once machine 0 dies](machine-back-at-a-new-address-is-not-found.md) |  | open |
| [A list of hosts whose sizes change over 63 times is refused](mixed-hosts-over-63-changes-are-refused.md) |  | open |
| [An agent can keep more than six reader threads](more-than-six-readers.md) |  | open |
| [Asking for the name of a null handle ends the job](name-of-a-null-handle-ends-the-job.md) |  | open |
| [After an overflow, each numbered result from any source costs a question to every sender](numbered-results-ask-every-sender.md) |  | fixed |
| [Before Linux 5.7, an ordinary user's job uses only one card of a subnet](old-kernel-leaves-a-user-one-card.md) |  | open |
| [Eleven names of Open MPI's headers are missing](open-mpi-names-are-missing.md) |  | open |
| [Open MPI's own kinds of split fail](open-mpi-split-types-fail.md) |  | open |
| [Output stays on a card that drops long packets, which ends the job](output-stays-on-a-card-without-long-packets.md) |  | open |
| [After a restart, the report's page draws recoveries too early](page-misdates-recoveries-after-a-restart.md) |  | open |
| [A path that dies just before a short fault ends the job](path-dies-just-before-a-short-fault.md) |  | open |
| [Past a full pool, polling thousands of tags crawls](polling-thousands-of-tags-crawls.md) |  | fixed |
| [A job cannot start on a network that is routed by source](rail-routed-by-source-is-not-reached.md) |  | open |
| [A card that was removed and added again is never used](reloaded-card-never-returns.md) |  | open |
| [A host that an added one has replaced never returns as a spare](replaced-host-never-returns.md) |  | open |
| [With several cards, a replayed opening holds a socket for ever](replayed-opening-holds-a-socket-for-ever.md) |  | open |
| [A card that has just recovered is not tried when the other fails](rested-card-is-not-tried-again.md) |  | open |
| [A second SIGTERM to one machine of a `--join` ends the whole job](second-sigterm-to-one-machine-ends-the-job.md) |  | fixed |
| [With several cards, a rank takes more descriptors than the manual says](several-cards-take-the-programs-descriptors.md) |  | open |
| [Under `--join`, no spare replaces a machine that never comes](spare-does-not-replace-an-absent-machine.md) |  | fixed |
| [A rank that overflows its stack prints none](stack-overflow-prints-no-stack.md) |  | open |
| [With `rp_filter=1`, only one card of a subnet is used](strict-reverse-paths-leave-one-card.md) |  | open |
| [After `scontrol suspend`, a spare replaces a sound node](suspension-replaces-a-sound-node.md) |  | open |
| [Two short faults in its first minute can end a job over ssh](two-short-faults-end-a-young-job.md) |  | open |
| [A spare with another build ends the job once it is seated](upgraded-spare-ends-the-job.md) |  | open |
| [A wait for `MPI_Buffer_iflush` hides a deadlock](wait-for-a-buffer-flush-hides-a-deadlock.md) |  | open |
| [A window's writer behind a long holder waits as long again for readers](writer-behind-a-long-holder-waits-hundreds-of-epochs.md) |  | open |
| [An attempt on an added host ran beside the old ranks](added-host-runs-beside-the-old-ranks.md) |  | fixed |
| [The checkpoint library's handlers swallowed the program's signals](checkpoints-swallow-the-programs-signals.md) |  | fixed |
| [Two runs whose clocks were behind could get the same epoch](clock-skew-repeats-an-epoch.md) |  | fixed |
| [Under a limit on memory, a commit whose copies only just fitted got a rank killed](commit-that-just-fits-is-killed.md) |  | fixed |
| [Ranks in IPC namespaces of their own could not reach the desk](contained-ranks-have-no-desk.md) |  | fixed |
| [Copies of long messages took a quarter of the send limit on top of that limit](copies-exceed-the-send-limit.md) |  | fixed |
| [A rank that crashed inside `malloc` never died, and the job hung](crash-in-malloc-hangs-the-job.md) |  | fixed |
| [If node names had dots, each node seemed to be in a rack of its own](dotted-node-names-hide-the-racks.md) |  | fixed |
| [A drain ended a job that was known not to be restartable](drain-ends-a-job-that-cannot-restart.md) |  | fixed |
| [SIGTERM to a host whose ranks had finished killed the others](drain-of-a-finished-host-kills-the-job.md) |  | fixed |
| [The drain of the front's own host passed for done](drain-of-the-fronts-host-passes-for-done.md) |  | fixed |
| [After a drain, the leaving machine's files had one copy until the restore](drained-machines-files-have-one-copy.md) |  | fixed |
| [A finished job's copy on a drained host blocked the next job](drained-node-keeps-a-finished-checkpoint.md) |  | fixed |
| [Under another launcher, a job that was stopped while it was loading passed for finished](early-signal-passes-for-finished.md) |  | fixed |
| [Under `--join`, a failed report left only machine 0's copies](failed-report-under-join-deletes-most-copies.md) |  | fixed |
| [A file that the program renamed into its folder counted as having filled the disk](file-moved-into-a-checkpoint-counts-as-a-full-disk.md) |  | fixed |
| [Under `ulimit -f`, a commit killed the rank with SIGXFSZ](file-size-limit-kills-a-commit.md) |  | fixed |
| [A program that saved once more after SIGUSR1 had all its checkpoints deleted](final-commit-after-sigusr1-deletes-all.md) |  | fixed |
| [A job that finished deleted the checkpoints of another that was still running](finished-job-deletes-a-running-jobs-checkpoint.md) |  | fixed |
| [A checkpoint that `FRESH=1` had discarded came back once the fresh run had finished](finished-job-forgets-what-it-discarded.md) |  | fixed |
| [The shared folder that one user's job made locked out all others](first-users-shared-folder-locks-out-a-second.md) |  | fixed |
| [A request on a copy was lost if its function returned an array](fortran-array-function-loses-the-request.md) |  | fixed |
| [A request on a packed section went unwatched once 256 later copies existed](fortran-packed-copy-is-forgotten.md) |  | fixed |
| [A component reached a polymorphic argument unrefused](fortran-polymorphic-check-has-gaps.md) |  | fixed |
| [mpifort trusted any procedure called omp_*, free, log or the like](fortran-procedure-is-trusted-by-its-name.md) |  | fixed |
| [In a program called `main`, mpifort missed wrong arguments](fortran-program-main-escapes-the-checks.md) |  | fixed |
| [A copy reached MPI_Irecv unseen, by BIND(C), a pointer to MPI, an integer or between comparisons](fortran-rare-ways-lose-the-request.md) |  | fixed |
| [A procedure sent other data if it was given an expression and made a further call of MPI](fortran-send-of-a-heap-copy-is-lost.md) |  | fixed |
| [A request on a copy was lost if its procedure lay in a submodule](fortran-submodule-loses-the-request.md) |  | fixed |
| [With the room that the manual asks for, a drain's commit failed, and a returning host ended the job](four-times-the-room-is-too-little.md) |  | fixed |
| [`FRESH=1` in a batch script discarded the job's own checkpoints at each requeue](fresh-start-is-repeated-at-a-requeue.md) |  | fixed |
| [While a target's pool was full, some origins' one-sided operations were never served](full-pool-starves-one-sided-origins.md) |  | fixed |
| [The tasks of a Grid Engine or Torque array resumed each other's checkpoints](grid-engine-array-tasks-share-a-checkpoint.md) |  | fixed |
| [With `hidepid`, a batch job took itself for the step that had submitted it](hidepid-keeps-the-submitters-step.md) |  | fixed |
| [With `hidepid`, tasks whose environment was cleared ran as separate jobs, and exited with 0](hidepid-runs-a-cleared-program-alone.md) |  | fixed |
| [Under another launcher, a job that had stopped early passed for finished](hosted-early-stop-passes-for-finished.md) |  | fixed |
| [Under another launcher, jobs with other programs or another input file shared a checkpoint](hosted-job-is-known-by-rank-0-alone.md) |  | fixed |
| [Under another launcher, a job that failed after `exit(0)` passed for finished](hosted-job-that-fails-late-passes-for-finished.md) |  | fixed |
| [Under another launcher, old ranks could write beside a rerun](hosted-ranks-write-beside-a-rerun.md) |  | fixed |
| [If the shared folder hung, a job that had finished never exited](hung-shared-folder-holds-the-launcher-for-ever.md) |  | fixed |
| [A rerun that committed nothing made the next one delete a newer checkpoint](idle-rerun-outranks-a-newer-checkpoint.md) |  | fixed |
| [Jobs that a task started with another launcher counted as restarts of each other](inner-jobs-share-the-outer-desk.md) |  | fixed |
| [A job whose output or report failed lost all its checkpoints](job-that-exits-1-loses-its-checkpoint.md) |  | fixed |
| [Jobs from different folders were one job if their ranks moved to one scratch folder](jobs-that-move-to-scratch-share-a-checkpoint.md) |  | fixed |
| [A last commit left both copies on leaving hosts, and the shared folder was too slow](last-commit-leaves-both-copies-on-leaving-hosts.md) |  | fixed |
| [Under `--join`, two controllers each drained one holder of a piece](late-order-to-leave-takes-the-only-copy.md) |  | fixed |
| [A checkpoint counted as lost if a file server had a lease on its files](leased-checkpoint-counts-as-lost.md) |  | fixed |
| [A link within a checkpoint dangled on a spare](link-in-a-checkpoint-dangles-on-a-spare.md) |  | fixed |
| [A commit accepted a link into the machine's own memory](link-to-local-scratch-dangles-on-a-spare.md) |  | fixed |
| [With `SLUICE_CHECKPOINT_LOCAL` on a disk, a power loss of all machines could take a confirmed commit](local-disk-is-never-synced.md) |  | fixed |
| [Some senders kept another out of a busy collector's inbox](local-senders-keep-a-waiting-one-out-of-the-inbox.md) |  | fixed |
| [A rerun whose copies systemd had removed started from nothing without a word](logout-wipes-the-kept-checkpoint.md) |  | fixed |
| [At a slow collector, senders of long results starved behind short ones](long-results-starve-behind-short-ones.md) |  | fixed |
| [`sluice status --stacks` cut a rank's system calls short](look-at-the-stacks-cuts-system-calls-short.md) |  | fixed |
| [A slow look at the stacks made a sound job exit with 1](look-at-the-stacks-fails-a-sound-job.md) |  | fixed |
| [One loss during a rerun's restore ended the job, although both copies were whole](loss-in-a-reruns-restore-forgets-its-shelves.md) |  | fixed |
| [A lost machine's lock on the shared folder refused the restart of a job of one machine](lost-hosts-lock-refuses-the-restart.md) |  | fixed |
| [After the last spare's loss, a notice's commit was not shared](lost-spare-still-counts-at-a-notice.md) |  | fixed |
| [After 1,024 probes, receives that were sized by their probes were truncated](many-probes-forget-their-messages.md) |  | fixed |
| [A rank that sent itself messages starved all other senders](messages-to-self-starve-all-other-senders.md) |  | fixed |
| [A shared folder that was moved to another user id was passed over in silence](moved-checkpoint-is-missed-under-another-uid.md) |  | fixed |
| [A commit succeeded while results were on their way in a nonblocking collective](nonblocking-collective-in-flight-is-lost-at-a-restart.md) |  | fixed |
| [If seven of eight hosts had their SIGTERM first, the last commit sent all copies to the eighth, and failed](notices-in-turn-pile-all-copies-on-one-host.md) |  | fixed |
| [What a failed attempt had half written filled the disk for good](old-draft-fills-the-disk-for-good.md) |  | fixed |
| [After a switch's outage, spares replaced both holders of a piece](one-outage-seats-spares-for-both-holders.md) |  | fixed |
| [An ordinary user's job was lost to faults that root's job outlived](ordinary-user-cannot-knock.md) |  | fixed |
| [An ordinary user's job ran on after `srun` had been killed](ordinary-users-job-outlives-srun.md) |  | fixed |
| [After 1,024 probes, a receive got another message than its probe had reported](over-1024-probes-are-forgotten.md) |  | fixed |
| [With `--library system`, Python could not import the checkpoint module](python-checkpoints-missing-beside-mpich.md) |  | fixed |
| [If a machine's ranks had different local folders, no commit could be restored](ranks-own-local-folder-is-never-restored.md) |  | fixed |
| [A sender's library read a buffer after its message had been received](received-buffer-is-still-read.md) |  | fixed |
| [After a node's reboot, a finished job left its checkpoints in memory](released-srun-leaves-checkpoints-in-memory.md) |  | fixed |
| [A rerun from a backup of the shared folder deleted the backup](rerun-from-a-backup-deletes-the-backup.md) |  | fixed |
| [A rerun left idle the hosts that had its checkpoint](rerun-leaves-the-checkpoint-on-its-spares.md) |  | fixed |
| [A rerun waited 35 s for old ranks, even if their lease was longer](rerun-outwaits-only-the-default-lease.md) |  | fixed |
| [A restart ran in another job's folder](restart-enters-another-jobs-folder.md) |  | fixed |
| [With the local folder on a file server whose locks are local, a restore deleted every copy](restore-deletes-the-other-hosts-shelves.md) |  | fixed |
| [A commit succeeded while results were on their way, and a restart lost them](results-in-flight-are-lost-at-a-restart.md) |  | fixed |
| [A save that a full disk had cut short was committed, if the disk had room again](save-cut-short-replaces-a-good-checkpoint.md) |  | fixed |
| [Two drains in a row destroyed the only checkpoint](second-drain-takes-the-only-copy.md) |  | fixed |
| [Under `--join`, a crash on a machine that was cut off listed all others as lost](second-fault-lists-sound-machines-as-lost.md) |  | fixed |
| [A second run between two attempts set the first run back](second-run-in-a-restart-sets-the-first-back.md) |  | fixed |
| [A shared folder that hung held up a restore and commits without end](shared-folder-that-hangs-holds-up-the-job.md) |  | fixed |
| [A file that a reader left in a restored folder made the checkpoint count as damaged](shared-pointer-read-spoils-a-restored-folder.md) |  | fixed |
| [The example in Python hung if one host's memory was full](shot-farm-hangs-on-a-full-host.md) |  | fixed |
| [Hosts that shut down in turn gave exit code 0 for a half-done job](shutdowns-in-turn-exit-0.md) |  | fixed |
| [A program that stopped on SIGXCPU or SIGUSR2, sent straight to its ranks, lost all copies](signal-to-the-ranks-passes-for-finished.md) |  | fixed |
| [Under `--join`, SIGTERM just after the end failed a job without MPI](sigterm-after-the-end-fails-a-join-without-mpi.md) |  | fixed |
| [After a spare was seated, both copies of some ranks lay in one rack, and nothing said so](spare-puts-both-copies-into-one-rack.md) |  | fixed |
| [A spare without the mount split the shared folder in two, and every commit succeeded](spare-without-the-mount-splits-the-shared-folder.md) |  | fixed |
| [A shared folder could not be on a server that shows another owner](squashed-user-has-no-shared-folder.md) |  | fixed |
| [A signal after `MPI_Finalize` stopped the program, and its checkpoint was removed](stop-after-finalize-deletes-the-checkpoint.md) |  | fixed |
| [`sluice stop` and `sluice drain` exited with 0 and did nothing to a job of an older release](stop-and-drain-do-nothing-to-an-older-job.md) |  | fixed |
| [Under `--join`, a stop could be confirmed and then forgotten](stop-is-confirmed-before-it-reaches-the-ranks.md) |  | fixed |
| [A byte that is not UTF-8 in `sluice drain` killed a machine of a `--join`](stray-byte-in-a-drain-kills-the-machine.md) |  | fixed |
| [A program for Open MPI read other numbers from its file, if a datatype had unaligned displacements](unaligned-datatype-has-mpichs-extent-for-open-mpi.md) |  | fixed |
| [A sound job under `mpiexec` failed the `sluice run` around it](witness-fails-the-outer-job.md) |  | fixed |
| [A job that is stopped between two attempts leaves its last commit only on its machines](stop-between-attempts-is-not-shared.md) |  | fixed |
| [If a job was stopped during a drain, its last commit never reached the shared folder](stop-during-a-drain-is-not-shared.md) |  | fixed |
| [gfortran ignores the strides of an associate name that goes to a procedure of the program](fortran-associate-name-for-a-procedure-loses-its-stride.md) |  | open |
| [A program that was linked by hand can run on MPICH](hand-linked-program-runs-on-mpich.md) |  | open |
| [`sluice status --stacks` can still cut short a call of a rank that computes](stacks-still-cut-system-calls-short.md) |  | open |
| [A crash still hung the job if the program's handler called ours, and parked a second entry](crash-under-a-chaining-handler-still-hangs.md) |  | fixed |
| [An empty sign held a rerun back for a whole term](empty-sign-holds-a-rerun-back.md) |  | fixed |
| [Of several notices at once, the commit heard only of the first](waiting-drains-are-hidden-from-the-commit.md) |  | fixed |
| [Under `--join`, drains beside a cut of most machines can take a checkpoint's only copy](drain-beside-many-cuts-takes-the-only-copy.md) |  | fixed |
| [Under `--join`, a stopped job can be resumed by a keeper that was out of reach](stop-is-forgotten-by-a-keeper-that-was-away.md) |  | open |
| [When Slurm's time limit moved, no checkpoint fell due before the true one](extended-time-limit-is-missed.md) |  | fixed |
| [With thousands of files as arguments, every start and commit took seconds](files-in-arguments-slow-every-commit.md) |  | fixed |
| [A type with an allocatable component made mpifort refuse expressions for dummy procedures](fortran-allocatable-component-refuses-callbacks.md) |  | fixed |
| [mpifort refused sources whose parse tree gfortran cannot print](fortran-openacc-wait-is-refused.md) |  | fixed |
| [A row for a polymorphic array that must be contiguous gave MPI other elements](fortran-row-for-a-polymorphic-array.md) |  | fixed |
| [mpifort refused a scalar expression for a dummy procedure, because of an unrelated procedure](fortran-scalar-for-a-callback-is-refused.md) |  | fixed |
| [mpifort took TRANSFER of an array's values for that of its address](fortran-transfer-of-an-array-is-refused.md) |  | fixed |
| [A procedure called omp_* was still trusted if its caller did not declare it](fortran-undeclared-omp-procedure-loses-the-request.md) |  | fixed |
| [A job that was killed as it wrote over an old result was refused at its requeue](half-written-output-refuses-the-requeue.md) |  | fixed |
| [Under another launcher, every rerun timed out while it waited for a long term](hosted-rerun-times-out-in-its-wait-for-ever.md) |  | fixed |
| [Under another launcher, no checkpoint fell due before SLUICE_TIME_LIMIT](hosted-time-limit-asks-for-no-checkpoint.md) |  | fixed |
| [LSF's way to end a job left no checkpoint](lsf-ending-leaves-no-checkpoint.md) |  | fixed |
| [A job that Slurm preempted with a GraceTime saved, and was never requeued](preempted-job-is-not-requeued.md) |  | fixed |
| [A preempted job with `--hosts` or `--local-nodes` ended at once, so Slurm did not requeue it](preempted-job-without-a-step-is-not-requeued.md) |  | fixed |
| [A rebooted host waited for its own old pulse, while its job gave it up](rebooted-host-waits-for-itself-and-loses-the-job.md) |  | fixed |
| [The manual's script for requeueing stopped every task of an array](requeue-recipe-stops-the-whole-array.md) |  | fixed |
| [A requeued loop with `FRESH=1` gave the second shot's checkpoint to the first](requeue-with-fresh-1-resumes-another-shot.md) |  | fixed |
| [Under `--join`, a host that was back from a shutdown still counted as leaving](returned-host-still-counts-as-leaving.md) |  | fixed |
| [A job typed into salloc's shell was killed in its last checkpoint](sallocs-hangup-kills-the-last-checkpoint.md) |  | fixed |
| [The manual's `sluice finished` deleted the checkpoint of a job that had stopped on a signal](sluice-finished-deletes-a-stopped-jobs-checkpoint.md) |  | fixed |
| [After `sluice finished`, a copy on a host of an earlier run was resumed by the next job](sluice-finished-leaves-no-mark-for-stray-copies.md) |  | fixed |
| [With Debian 12's Slurm, no checkpoint fell due before the time limit](slurm-22-has-no-end-time.md) |  | fixed |
| [A model of over 64 MiB that was copied to each host refused every requeue](staged-model-refuses-the-requeue.md) |  | fixed |
| [An input that was touched while the job ran was never compared again](touched-input-is-never-compared-again.md) |  | fixed |
| [After `trap : TERM`, a job with a list of hosts never heard Slurm's SIGTERM](trap-recipe-misses-slurms-sigterm.md) |  | fixed |
| [A frozen job woke, and restarted beside its rerun](woken-job-restarts-beside-its-rerun.md) |  | fixed |
| [If a wrapper changed its folder, the files that its command named were not compared](wrapper-that-changes-folder-hides-the-input.md) |  | fixed |
| [A suspended job ends, because another job with the same command has run from its folder](suspended-shot-is-ended-by-another-shot.md) |  | fixed |
| [An input that was edited during a resumed run passed for its output](input-edited-in-a-resumed-run-passes-for-output.md) |  | fixed |
| [Reading a named file dropped the program's locks on it](input-watch-drops-the-programs-file-locks.md) |  | fixed |
| [While its pool was full, a rank's messages to itself shut out the held senders](messages-to-self-starve-held-senders-for-a-second.md) |  | fixed |
| [A requeued loop with `FRESH=1` gave a finished shot's checkpoint to the next](requeue-with-fresh-1-resumes-a-finished-shot.md) |  | fixed |
| [Ranks whose counts for a sum lay on both sides of 4 KiB waited for ever](sum-across-4-kib-waits.md) |  | fixed |
| [Under Slurm, a finished job could take 30 s more to exit](front-waits-30-s-for-a-keeper-that-has-left.md) |  | fixed |
| [Under `hidepid`, a batch job's `exec mpiexec` could start one rank in place of all](hidden-batch-job-is-taken-for-its-own-step.md) |  | fixed |
| [Under `--join`, sound keepers gave up while one controller followed another](keepers-give-up-while-controllers-change.md) |  | fixed |
| [`--routing relayed` did not turn shortcuts off](relayed-routing-still-takes-shortcuts.md) |  | fixed |
| [A commit that had begun before a drain moved no copies off the leaving hosts](slow-ranks-commit-ignores-the-drains.md) |  | fixed |
| [A host that was one commit ahead got no seat, though the commit before was whole only with it](spare-one-commit-ahead-is-passed-over.md) |  | fixed |
| [An input that a Fortran job had left open passed for its output once it was edited](edit-of-an-open-fortran-input-passes-for-output.md) |  | fixed |
| [A thread that a signal handler held stalled the rank's other waiting threads](held-thread-stalls-the-other-waiters.md) |  | fixed |
| [`sluice finished` deleted the checkpoint of a job that was stopped before `MPI_Init`](hosted-stop-before-init-still-passes-for-finished.md) |  | fixed |
| [A sweep for a lease that had run out could kill the next attempt](late-sweep-kills-the-next-attempt.md) |  | fixed |
| [An input that was edited on another host before the restore was resumed](remote-edit-before-the-restore-is-resumed.md) |  | fixed |
| [A stopped job shared nothing if its ranks used up the grace](stop-after-a-power-loss-is-not-shared.md) |  | fixed |
| [An input that was touched or written again before the restore had every rerun refused](touch-before-the-restore-refuses-every-rerun.md) |  | fixed |
| [Watches slowed every write to a file that an argument names](watches-slow-every-write-to-a-named-file.md) |  | fixed |
| [A preemption was missed while Slurm was still sending its signal](preemption-is-missed-while-slurm-signals.md) |  | fixed |
| [An input that the job has open passes for its output if it is rewritten across a commit](slow-copy-over-an-open-input-passes-for-output.md) |  | open |
| [An input that was removed and made again before the restore passed for touched](input-replaced-on-its-old-inode-is-resumed.md) |  | fixed |
| [An output that was updated in place through a link had its rerun refused](linked-output-refuses-the-rerun.md) |  | fixed |
| [If the grace ends while ranks copy their last commit, nothing is shared and nothing is said](grace-that-ends-in-the-copy-shares-nothing.md) |  | open |
| [The rerun is refused if an output was written through a mapping, or closed by one rank](mapped-or-once-closed-output-refuses-the-rerun.md) |  | open |
| [With room in the pool, each receive of a later result waited for a grant of its own](grants-one-by-one-beside-a-free-pool.md) |  | fixed |
| [A listing that found no memory ended its sender](listing-without-memory-ends-the-sender.md) |  | fixed |
| [Past a full pool, a receive or probe for each sender cost a round trip each](one-round-trip-for-each-sender.md) |  | fixed |
| [A sender that had been read ahead waited 25 ms for each grant](passed-over-sender-waits-25-ms-for-each-grant.md) |  | fixed |
| [Previews that found no memory ended the job](previews-without-memory-end-the-job.md) |  | fixed |

The causes of K121 and K129 are inferred, and K120 and K123 have not been reproduced. From K103 on, the numbers are [tests that have failed now and then](../steady-tests.md), and failures that were seen once.
