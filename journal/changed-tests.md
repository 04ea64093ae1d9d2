# Fault tests that were changed after they failed

A test that fails may be wrong, but its author is a poor judge of that. So someone who wrote none of these
changes asked of each: was the old test wrong, and is the new one as strict against the promises?
Changes 1, 2, 3, 9 and the barrier of 11 were made before their test's first commit, so the old form is
known only from its author's account.

## The simulator

| | Change | Verdict |
|---|---|---|
| 1 | `MPI_Finalize` may succeed if the lost machine's ranks had all finalized | **Sound.** Its report may be on its way already, and no protocol can call that back. The others have all their data, and no machine may end with 0. |
| 2 | The verdict must name a lost rank only if that is the run's only fault | **Too loose; tightened.** Even a port scan excused a wrong name. Now only a second fault that silences a link does. That remainder is a real limit, and is in the README. |
| 3 | A reset that loses the last acknowledgement is excused as delay | **Too loose; tightened.** The excuse is right at the job's end: without it 1 seed in 25,000 fails, with every rank gone and a parent waiting out its 10.9 s. But it was granted at any time, and hid standstills for 12 s. Now only once all programs have finished. |
| 4 | Long chains of overlapping pauses only with links up, no connection faults, and sockets of 4 KiB (279bb39, 1ac4c15) | **The sockets are sound; the rest hid a limit,** now in the README. With chains in every seed, lifting "links up" fails 1 seed in 12,000; lifting either of the others, none. Two machines that are never awake together cannot be told from a dead one within 30 s. One cause was curable: a handshake timed out during the machine's own pause. |
| 5 | Short writes do not wait for the reader, and are off on the path that drops large packets (279bb39, 6b58bd2) | **Sound.** A kernel with room in its buffer does not wait for the reader, and a full buffer still does. TCP resends in full segments, so short writes would not get data through such a path. |
| 6 | With two faults, a one-way cut stalls the reverse direction after 200 ms (1ac4c15) | **Sound.** TCP without acknowledgements resends only its oldest segment. Runs with one fault keep the harsher model. A transport that kept sending would need another look. |
| 7 | The fabric's bound uses `standing_ceiling` (e6d8933) | **Right, but looser than needed; tightened.** The ceiling is in the documented memory sum. But credit cannot grow in a run's first 90 ms, and there the old bound holds again. |

Repeated cuts were at least 700 ms apart in the simulator. That is now 100 ms, which found two flaws in
the new probes before they landed: see [link-redial.md](link-redial.md).

## Real processes

| | Change | Verdict |
|---|---|---|
| 8 | The soak's memory measure (33dba5b, a06cfc9) | **The old one was wrong, the new one is weaker for large blocks.** Memory is promised to be bounded, and the old measure failed a bounded store as it filled. The new one misses a leak of large blocks under 4 MiB, as docs/reliability.md says. Also, the agent's own `mallopt` overrode the setting that separates the two; it now leaves a tuned malloc alone. |
| 9 | The time in the fatal message | **Sound.** It must lie between the fault and the check. The upper end is loose, but the 30 s are checked from each rank's record. |
| 10 | The reference run's time limit (33bb940) | **Sound.** That run has no fault and only supplies the expected bits. |
| 11 | A barrier in `by-sender`; episodes in place of recoveries (33dba5b) | **Sound.** Without the barrier, MPI lets the wildcards match the next round's messages. Local recovery has no global recoveries to count, and the default mode's checks are unchanged. |
| 12 | `many-pending-sends` takes 2,000 of 40,000 past the full pool (33dba5b) | **The old workload was right; restored** as a test of its own. It was cut for speed: each message costs a round trip, 24 to 61 s in all on a very busy host, and 0.7 s in a later, calmer run. Its guard against hangs became 240 s, until 17 below. |
| 13 | `launch.scale` sized by the cores (d5d3771) | **The old test was right; restored,** and the system fixed: see [link-redial.md](link-redial.md). |
| 14 | `Imaging` and `FullPool.default` left out under TSan (d5d3771) | **`Imaging` is sound:** it had not ended after 200 s, and tests no fault. **`FullPool.default` is restored:** it passes under TSan in 34 s. Only the new test of 12 stays out of the sanitizers. |

## A second review

Someone else again checked the changes made during that review (15 to 17), and four more. 18 and 21 were
made before their test's first commit.

| | Change | Verdict |
|---|---|---|
| 15 | The matching checker keeps every reading that a message in doubt allows (092cff1) | **Sound.** Seed 572445 still fails with the old checker. Of three identical empty messages the first was being cancelled when the job failed, and two were received. The old checker gave them to the first two, and then missed the third. A job that finishes has no message in doubt, so nothing changes there. |
| 16 | "Left behind" compares start times too (092cff1) | **As strict.** A process that outlives its launcher keeps its start time, and is still reported. Two cut tests had failed once beside jobs of 4,600 processes, on a host with 32,768 ids. That ids were reused then is likely, but was not shown. |
| 17 | The 40,000 receives of 12 get 240 s, and no sanitizers (092cff1) | **Too loose; restored.** 240 s would hide a stall of 5 ms on every message. Also, the old test ran with two pools on one machine and on four, and only one of those had come back. All four now run, with 60 s each; they took 0.2 to 1.4 s in 24 runs, at a load of 50 to 70 on 32 cores. A host as overloaded as in 12 can still fail it. **Leaving out the sanitizers is sound:** the old test never ran under them, and the case with 2,000 does. By hand, on a slightly older library, it passed on four machines under ASan in 4 to 6 s and under TSan in 8 to 10 s. |
| 18 | Under MPICH's `mpiexec`, the survivor on the dead rank's host need not get its grace (5a0b67c) | **The old test was wrong, but the new one left a gap; closed.** `mpiexec` kills that survivor in a job of plain shell scripts too. Its error is checked in `tests/fault/test_hosted.py`, but its grace was not. A new test demands the grace for all, with survivors that print nothing. Its first form sent the ranks' output to files instead, and failed: then too `mpiexec` usually kills that survivor at once. That limit is now in docs/other-launchers.md. |
| 19 | The simulator also cancels sends that were copied (120605f) | **A harder workload, but it widened an excuse; tightened.** 4,908 seeds in 30,000 reach the new branch. But a send that is to be cancelled now stays open for longer, and in a failed job the checker held it in doubt even before the cancel was called. Now only from that call on. All 30,000 seeds pass. |
| 20 | The ring's expected count (b0141c6) | **Sound.** The old formula had the ring's size built in, and expected 2,048 packets in 1,024 cells. The new one is still exact, and gives the old counts for the old size. |
| 21 | The audit calls a sender starved after 50,000 other messages, not 200,000 (d49f512) | **Stricter, and not too strict.** What fails the old limit fails the new. A library from before 1050d9a fails it; with that fix, the most in the three scenarios was 1,015. |

A third reader checked two more.

| | Change | Verdict |
|---|---|---|
| 22 | UBSan's check of dynamic types was turned off, after a test that uses up every descriptor failed it (2c748a9) | **A false report, but too loose; restored.** `strace` shows the check's own `pipe2` failing with `EMFILE`. It is fatal again everywhere but in the two tests that do this. |
| 23 | The new test of 18 keeps its survivors silent, after a form with their output in files failed (01dab15) | **Sound, but it avoided a gap that was ours; closed.** In jobs of shell scripts the survivor lived in 3 of 3 runs when the dead rank's PMI socket was held open, and in 0 of 3 otherwise. With Sluice the cause was [another descriptor](other-launchers.md#wrong-guesses), which the agent now holds. The first form is back, beside the silent one. |

## A third review

A fourth reader checked the changes after c8351c6. Those in 24 to 26, 29 to 31, 35 and 37 were made before their
test's first commit.

| | Change | Verdict |
|---|---|---|
| 24 | The audit's impostor no longer replays to its own address | **Sound.** It had taken its own answers for the job's. It now also fails if no survivor has called it. |
| 25 | `kill-rank-behind-short-cut` records its cut as a fault | **Right, but too loose; tightened.** A second fault excused any name in the fatal line. Now it must be the rank or its machine, which is the documented limit. |
| 26 | A status with a silent machine may have old counters | **The old checks were wrong, and the new ones empty; tightened.** They compared with samples from 3 s before the pause, and there were none: partial statuses doctored to all zeros passed. The watch now begins 4 s earlier, only the silent machine's bytes may be old, and no counter may fall below its value of then. The zeros give 45 complaints. |
| 27 | The audit no longer holds a status's `for_ms` against the longest recovery (21b30ac) | **Unsound there; replaced.** `for_ms` runs until the last confirmation is in, and P3's time ends at the last resume. The comparison is now in `test_status.py`, where machines are stopped before the recovery begins, so that it must hold. |
| 28 | Can 977395f make a recovery's time too low? | **Not while clocks run.** A child reads its clock before it sends, and its parent after it receives, so each drain report bounds the child's stop from above. With the report's way up left out, the simulator fails 12 of its first 26 seeds. **But it can if a child's clock stands still:** frozen so for 9 s after its drain report, on the fake wire, 9,028 ms were reported as 30. A parent cannot tell that from a slow confirmation. A frozen root was always missed. The limit is now in docs/reliability.md. |
| 29 | A new test that a job survives a permanent loss of long packets with `tcp_mtu_probing` was dropped | **It asked for more than P6, but left that setting untested; replaced.** A new test demands the error within 30 s. By hand, with limits of 600, 1,200 and 1,400 bytes, it came at 16.7 s into the job. That limit is now stated too. |
| 30 | "Left alone for 5 s" was narrowed to one sender, on a link that is not always watched | **No promise, but narrower than needed; widened** from one of six cases to four. In the other two, the end that only waits for heartbeats dials 3 s before the verdict. All six end after 16 s. The handshake change that broke seed 68435 was taken out, which is the right way round. |
| 31 | The test of a rank that ends during the start waits for the other ranks, not for an agent | **Sound.** Only its set-up changed. The README states the limit: another rank of that host must be waiting. |
| 32 | 3% of the seeds get a short loss of long packets and a cut (1a25c7f) | **Stricter.** They are taken from the seeds that had no fault, and must be only delay. |
| 33 | A new kind of round, small search limits in half the seeds, and in `endpoint_fuzzer` | **Stricter.** No check changed, and evictions are now reached. |
| 34 | The model's `three_receives` runs without leads | **Sound.** It had not failed, and this is the search that it was before. With leads it passed here too: 36,224,061 states, in 99 s. The other sizes and the planted bugs have them. |
| 35 | A polling test allows 1,000 rounds, not 50 | **Sound.** The promise is success in the end, and at one round in a hundred, 50 was a wrong limit. With the back rows taken out, the test still fails. |
| 36 | The simulator's and the fuzzer's pool pressure has three values (3b09fe9) | **No weaker, but it missed the new state; added.** In the simulator, pressure was high only while a rank was closed. A real pool can brim for ever without closing, and now does in a fifth of the seeds; another fifth stay tight. 100,000 seeds pass. |
| 37 | Two new tests of the start set `SLUICE_GRACE=1` | **Looser than needed; restored.** That took 9 s out of the 30 that they allow. They pass with the default, under both launchers. |
| 38 | One harness for the Python tests (ac25a81) | **As strict.** No assertion or time limit changed, and nothing reads the old variables any more. |

The other changes since c8351c6 add to the tests or move them. One removes a skip: the check by `promtool` now always runs.

## A fourth review

A fifth reader checked the last two, from outside the implementation.

| | Change | Verdict |
|---|---|---|
| 39 | In the audit's `buffering`, the collector stays away for another 0.5 s (0d65c0b) | **The old test was wrong, and the new one is as strict.** The old one demanded a recovery of a second, though a collector that is already receiving may keep up and never overflow. To force that, the sender's agent was stopped until 20 ms after the sends had returned. The old form then failed 18 of 38 runs, with the same two complaints. In each, the collector had all 15 messages within 0.1 s by its own clock, so nothing had held it; in the 20 that passed, it waited for the second. Their reports look like that of the first failure: one recovery of about 1 ms, in the next step. The new form passed 35 of 35 under the same forcing. No check or limit changed, and the overflow must now be noticed while the collector is outside MPI. |
| 40 | A confirmation that is stalled for 9 s became one that is 900 ms slow, and a test of a suspended clock was added (2b97a3a) | **Sound, but it left long stalls untested; added.** No parent can pass both the old test and the one of the suspension, and P3 forbids only a figure that is too low. Each new test has teeth: the code from before 977395f reports 905 ms for 14, and the code from before 2b97a3a 30 ms for 9,028. The dropped first form was wrong, since its cut made the confirmation over a second late. The 9 s stall is back, and must count at most once; it is now reported as 9,030 ms. A suspension of 1.1 s is counted and one of 0.9 s is missed, as docs/reliability.md says. |

That reader then made one change, which another checked against the failed record and docs/operating.md.

| | Change | Verdict |
|---|---|---|
| 41 | A status may name a paused machine's ranks within 0.5 s of the pause's end (9db5c05) | **The old check was wrong, and the new one a little loose; tightened.** `status-paused-machine` failed at 9b7bfb4. A status was asked for 39 ms before the pause ended, and was back within 111 ms after. The machine had answered, so it was not silent. It named exactly its three ranks, as not responding for 9,519 ms of a 9,501 ms pause, which is within the half second that a rank's state may be old. The next status was clean. But the new check also excused these names in an answer from before the agent woke, and after a pause of the agent alone; and a rank paused by itself could still be named 2.5 s later, not 0.5 s. Records doctored in these three ways passed, and now fail. The lasting doctored record named a rank 4 s late; it now uses the first status past the half second. The failed record passes, as did one new run of each paused scenario. **Still looser than the document:** a stopped rank must be named only after 2.5 s. By the code (`kStatusLifetime`), its last state is shown for up to 1 s, not half a second. |

## Changes to how a job ends

These tests asserted behaviour of `sluice run` that was changed on purpose.

| | Change | Verdict |
|---|---|---|
| L1 | In `launch/test_output.py`, a full disk and a closed pipe must now give a line and a failing exit code. Both tests had demanded 0. The second also checks that the ranks still ran to their end | **The promise changed, and the new tests are stricter.** A run whose output was lost used to count as a success. They still demand exactly one line, and now also the exit code, the report's entry, and that all four ranks finished. |
| L2 | In `launch/test_ending.py`, the case that SIGTERM ends a job without a grace now sends SIGHUP, since SIGTERM must give the grace. `launch/test_signals.py` checks that the grace's end and a second SIGTERM each end the same stubborn ranks | **Sound.** SIGTERM's meaning was changed on purpose, so that a job can write a checkpoint. The case with two machines is kept, with SIGHUP, and SIGTERM has tests of its own. |

## Changes made with the connections between ranks

| | Change | Verdict |
|---|---|---|
| B1 | The simulator lets an agent act on an old reading of its clock. That reading can no longer come from the middle of a fatal pause of that agent. One seed took it 10.88 s into a pause of 15.5 s, so the agent saw two pauses that were each only delay, and rightly finished, while the checker demanded a failure. A paused process reads no clock. Readings from before a pause, and all those around shorter pauses, are as they were | **Sound.** The old simulator did what no real process can do. Only readings from inside a fatal pause are excluded, and the checker is unchanged. |
| B2 | The simulator's check that no buffer's address leaves a machine demanded 0 in an envelope's key. It now also allows 1, which says that the send is exposed on a connection | **Sound.** No buffer has the address 1, so every real address is still caught. |
| B3 | The simulator's new check that a recovery drains the ranks' connections now counts only the direction that carries data, as the drain does. Pulls are left out, like the links' requests and credit. It had not failed; see [connections.md](connections.md) | **Sound.** A pull is a request of a few bytes and needs no slot, and docs/large-messages.md says that a recovery does not wait for it. All data is still checked. |

## Changes made with the checks of shared memory and `--silence-limit`

No assertion changed. These follow a changed interface.

| | Change | Verdict |
|---|---|---|
| S1 | `packet_ring_test.cpp` passes the packet from `front()` to `pop()`. `segment_test.cpp` sets `is_in_call` where it took the engine's mutex, which has left the shared memory | **As strict.** The same values are compared, and `front().value()` now also fails on an empty ring. |
| S2 | The planted bug `silent_rank_unnoticed` removes the same line, in which the limit is now a parameter | **As strict.** It is the same bug, and the checker must make the same complaint. |

## Changes to how a job starts

These tests relied on the fixed 25 s for a link to come up, which [was replaced](cold-start.md) by `--join-timeout`.

| | Change | Verdict |
|---|---|---|
| C1 | `LinkLiveness.FirstContactHasALongerLimit` sets the 25 s itself, as the start's deadline. Its assertions are the same | **As strict.** The link must still survive 24 s and be lost at its deadline. |
| C2 | `test_an_unreachable_peer_fails_the_start_and_is_named` gives `--join-timeout 10`. Its assertions are the same | **Sound.** P6's limit now begins once the job runs, so a start may wait longer. The test still demands the failure and both names. |
| C3 | The simulator gives a run with a fatal fault a timeout of 25 s, so that it still demands every failure within 30 s; other runs have the default. It also reports a refused dial as such | **Wider than needed; tightened.** The runs with a crash or a lasting cut never had the default timeout, and 25 s is within P6's 30 s. Now only a fault that is set off by a dial gets the short one. A new planted bug, `start_never_ends`, keeps the start's patience in a running job. The old form caught that too, but through the fatal outages that heal. |
| C4 | The secrets in `test_a_wrong_secret_is_told_and_does_no_harm` and `test_join_needs_the_secret` are longer, since short ones are now refused. Two tests in `test_join.py` follow the join's new greeting, of 40 bytes | **As strict.** The wrong secrets are still wrong, and the replay must still get the same refusal. The garbage now also has a valid greeting in front of it, so it gets further than before. |

## Changes made with the shortcuts

| | Change | Verdict |
|---|---|---|
| U1 | In `fault/test_strangers.py`, `scan_and_garbage` held a TCP scan against a list of both TCP and UDP ports, and so failed when ranks opened UDP sockets for shortcuts. The scan is now held against the TCP ports. There may be one UDP port for each rank; each is sent the garbage too, and must not answer | **The old test was wrong, and the new one is as strict.** A TCP scan cannot find a UDP port. Every listening port of either kind is still counted and attacked. |

## Changes made with the recovery that fences

Commit 0ab9302 let a recovery go on without a few frozen machines, and P3 was reworded to allow it. So these tests
were not wrong: their promise changed. Someone who wrote none of them checked each against the new wording.

| | Change | Verdict |
|---|---|---|
| R1 | `StalledRecovery` runs with `--recovery strict` | **Sound.** It freezes one machine and demands that the job waits, which only the strict rule still promises. No assertion changed. For the default rule, `fault/test_fence.py` demands the same wait for two frozen machines and for the collector. |
| R2 | In the audit, a stalled machine must show in the strict time and be fenced. The new scenario `buffering-strict` keeps the old claims | **Right, but a little loose; tightened.** The default rule is held to more than before, since the same recovery must be long, name the machine and fence it. But nothing read the report's list of slow recoveries any more. The strict scenario does again. |
| R3 | The simulator's `recovery_check.cpp` was rewritten | **Stricter on the drain, but loose on the count; tightened.** It now counts packets flow by flow, where it compared two sums, and it checks both times and the fence's size. But it allowed one more recovery whenever a fenced machine had overflowed, although that machine's own alert already pays for its next recovery. Now every recovery must serve an overflow, unless the two roots chose different fences. |
| R4 | The simulator's path check ignored the flag `kLate` | **Too loose; tightened.** Rejecting a packet with that flag starts no recovery, so a flag that is set wrongly breaks P3, and nothing would have noticed. It is now accepted only on a flow that some recovery has fenced, and so never under the strict rule. The new planted bug `punctual_packet_called_late` shows it. |
| R5 | The planted bugs `resume_before_drain` and `recovery_time_understated` were replaced | **As strict.** Their file is gone. Each makes the same mistake in the new code, and the checker must make the same complaint. So do `impatient_verdict` and `route_switched_early`, which followed other changes. |
| R6 | The spin model of the recovery was replaced by two, `recovery.pml` and `drain.pml` | **One assertion was lost; restored for the strict rule.** The old model demanded that every recovery serves an overflow, and the new one allowed twice as many. **It is also weaker in one way that remains:** the trees and the packets are no longer in one model, so only the simulator checks them together. |
| R7 | `recovery_test.cpp` ran only under the strict rule | **It left the default untested; widened.** It now runs under both rules. Its true time also ended at the child's resume, but the child is now the second root and may resume first, so it ends at the later of the two. One case stays with the strict rule, because it needs a child that waits for 9 s. Tried under the default, it suspended the child after its resume, and 25 ms were reported as 38. |
| R8 | The simulator's bound on the bytes in the machines gained the overdue loans, the packets set aside and those withheld from busy ranks (de4da3b, 124159f, 604ad95) | **Sound.** All are fixed amounts, and all are in the memory table of docs/architecture.md. The planted bug `unbounded_queue` is still caught. |
| R9 | `a_delayed_link_is_named` failed under ASan at a load of 140: the sender's own agent was starved, so the recovery fenced that machine, which covers its link. The test now accepts that, but only if the report shows an agent or a report that was at least 10 ms late | **The old test was wrong, and the new one is sound.** P3 lets a recovery fence a silent machine. The late agent need not be the sender, since a report keeps only the longest delay. But on a quiet host nobody is late, so a recovery that always fenced the machine for its link would still fail. |

## Changes made with the usual launch lines and PMIx

| Change | Verdict |
|---|---|
| `test_what_it_cannot_do_is_refused` demanded that `mpiexec true : true` is refused. That line now works, so the test gives it `true :`, which lacks the second program | **The promise changed, and the new test is as strict.** The refusal must still name the colon, and `test_two_programs` checks the line that now works, under four launchers. |
| `test_open_mpis_launcher_is_refused`, and the `pmix` case of `test_other_protocols_are_refused`, demanded a refusal of what now works. `test_open_mpirun.py` and `test_slurm_pmix.py` replace them, and still demand a refusal where libpmix is missing | **The promise changed, and the new tests demand more.** They check results, placements and five ways in which a rank can fail. Without libpmix there must still be one line and no rank's output, and the case of `--mpi=none` is unchanged. Unlike the tests of PMI-1, they do not check that survivors get their errors, only that the job ends within 30 s. |
| The test cluster's Slurm nodes each have their own `TmpFS`, without which Slurm's PMIx plug-in cannot start on two nodes of one host. No assertion changed | **Sound.** Only the set-up changed. |

## The other changes from d9324a6 to 0341598

Someone who wrote none of these read every change to an existing test in that range. This review was by reading alone,
and ran nothing. Changes that only add cases or checks are not listed.

| | Change | Verdict |
|---|---|---|
| V1 | In `e2e/programs/neighbours.cpp`, the two ranks that chat send 40,000 bytes instead of 8,000, and `full-rank` has 500 rounds instead of 1,000 (3ae7418) | **The old test had become wrong, and the new one is as strict.** Where every rank has a core, the chat could move to datagrams, and so pass although the flow was blocked. The larger messages must use the flow. The limit of 128 rejections is unchanged, and 500 rounds that were wrongly rejected would still exceed it. |
| V2 | In `e2e/programs/phases.cpp`, an exchange is 4 messages of 40,000 bytes instead of 16 of 8 bytes (3ae7418) | **Sound, for the same reason.** Both forms make two rounds of a heavy pair in each exchange, and the time limits are unchanged. That small messages also win a direct link is still checked, by `heavy_pairs_test.cpp`. |
| V3 | The test that the agent and the library's threads may use all of their machine's cores now gives `--bind-to core` (cfbdfb6) | **The promise changed, but the new test is a little narrower than needed; widened.** A rank may now leave a default binding, so its own core can be demanded only of a firm one. But the promise about the agent and the threads holds for the default too, so a second test now checks it there. |
| V4 | Two tests in `fault/test_shortcuts.py` skip themselves under TSan (cfbdfb6) | **No loss.** The TSan preset never included that file, and both tests still run in the release build and under ASan. |
| V5 | The audit moves its limits for a fault by as much as a scenario raises `--silence-limit` | **Sound.** For every older scenario the amount is zero, and nothing changes. |
| V6 | The audit's `jumble` takes its ways of receiving from a shared file, and half of the stranger's greetings now pose as a rank's | **As strict.** The moved code makes the same choices from the same random numbers. The stranger still sends every kind of nonsense that it sent before. |
| V7 | In `mpi/files.c`, the error handler turns a missing file's error into success | **Stricter.** The handler must still see the same class and file, and the call must now return the changed code. |
| V8 | `tags_test.cpp` no longer compares our own GMAC with OpenSSL's (06a0b96) | **Sound.** That code was removed. The two implementations that remain are compared as before. |

The same reader checked the changes that the previous reviewer had made in b73a276.

| | Change | Verdict |
|---|---|---|
| V9 | The tightenings of R2, R4, R6 and C3 | **Each is stricter.** R2 reads the list that the older test read. R4 and R6 add an assertion and remove none. C3 gives more runs the long default timeout, while it still demands every failure within 30 s. |
| V10 | R7 ends the true time at the later of the two resumes | **Sound.** That is how the time is defined, and the margin of 10 ms is unchanged. The one case that is skipped under the default rule still runs under the strict one, as before. |
| V11 | R3 demands that every recovery serves an overflow, unless the roots chose different fences | **Stricter in general, but its exception is wider than its reason; tightened.** The reason is that each root may have fenced an overflow that the other knew of. The check accepted any two different fences. It now also demands that an overflowed machine was fenced. |

## Changes made while auditing the paths from rank to rank

Each of these checks was new, and failed although the runtime had kept its promise.
Someone who wrote none of them reviewed the changes, by reading alone. The first versions of A2, A3, A4 and A6 were
never committed, so they were judged from their descriptions here.

| | Change | Verdict |
|---|---|---|
| A1 | The audit demanded that no recovery lists more fenced names than the limit. A recovery lists the fences of both roots, so it now demands that `largest_fence`, which is new in the report, keeps the limit, and that no list is longer than twice that | **The first version was too strict, but the new one is looser than its reason.** A machine resumes on one root's decision, and that decision needs the confirmation of every machine outside its own fence. So P3's limit belongs to each decision, and the runtime keeps it. But the checker now takes the report's word for `largest_fence`, and allows twice the limit in every job, although only two different decisions justify that. One root that fenced two machines and reported 1 would pass. The report should list each root's fence apart, and the checker should count those names itself. S8 does that. |
| A2 | `grace-outstayed` expected every rank to get an error. Ranks that outstay SIGTERM's grace are killed, so it now demands the exit code 143 on every machine, not before the grace has passed | **The first version was wrong, and the new one is sound.** The documents promise the grace and then the code 143, and P6 promises errors only to survivors, of which there are none. The launchers are waited for in turn, so only the first one's time is really measured. An early end elsewhere would show only as an error before the fault. |
| A3 | `chatter-stop-agent` stopped a launcher for good and then waited for it to exit. `chatter-long-pause-agent` stops it for 11.5 s instead | **The first version was wrong, but the new one is not as strict.** A stopped launcher cannot exit. But an agent that wakes after 11.5 s can tell its ranks itself, well within the 30 s, so the scenario no longer shows that they fail without it. `srun-stop-agent` still stops an agent for good, but under the plain load. The stop for good should come back for `chatter`, with a script that waits for every rank's error and only then wakes or kills the launcher. S9 does that. |
| A4 | The resets of `few-descriptors-strangers` also hit the stranger, whose script took that for a closed port. They now spare its address | **The first version was wrong, and the new one is as strict.** The resets are meant for the job's links, and still hit all of them. The stranger now gets all of its nonsense through, and no assertion changed. |
| A5 | The filter that refuses the ranks' connections also discarded its own resets, so `roaming` was too slow to reach its twelfth step within 60 s. It now lets resets pass. `firewall` still drops such connections silently | **The filter was wrong, but the failure was also a real weakness, which no scenario now shows.** A filter that is meant to refuse must let its resets through. By mistake it had tested silently dropped dials among partners that change in every step, and steps then took 10 s ([finding 13](audit.md#findings)). No promise bounds that time, and no message was wrong. But `firewall` has only 8 ranks, and 9d2d505 does not shorten the first dial to each new peer. `roaming-firewall` has since been added, and drops the dials. |
| A6 | The bound on a rank's descriptors guessed at 16 connections and 4 more. It is now the documented 24, and 8 for the other descriptors of the two paths | **The first version was wrong, and the new bound is the right one only for large jobs.** A rank may have 12 connections that it dialled and 12 that it answered, and the two paths open 7 other descriptors, so 20 was too few and 32 leaves one to spare. But most scenarios have 8 ranks on 4 machines. A rank then has 6 peers on other machines and needs 12 connections, so about a dozen leaked descriptors would pass. The bound should allow two connections for each such peer, up to 24; A8 does that. Nothing suggests that the runtime leaks. |
| A7 | Random seed 8021 counted 290 descriptors in an agent. That agent had just been killed, and the rank had counted those of its new parent. It now always counts those of its first parent | **The first version was wrong, and the new one is as strict.** The process that adopts an orphan is no part of the job. The agent is still counted for as long as it lives, against the same bound. |
| A8 | `stutter-crowd` failed twice at ef2192e, with 33 new descriptors against A6's bound of 32. A listing showed 24 connections and 9 others: A6 had missed the poll set and the event of the datagrams' thread. The bound is now those 9, and two connections for each peer on another machine, up to 24. That is one more for large jobs, and 11 fewer for 8 ranks on 4 machines | **The old bound was wrong, and the new one hides no leak, but a correct rank can exceed it.** By the code, datagrams keep 5 descriptors, the connections' path keeps 4, and the table of connections has 24 places. So 33 is right, and A6's count of 7 was not. But the bound covers only what lasts. `KeptDescriptor` holds a second copy while it moves a descriptor up, which makes 34 for a moment. In a small job, a sender also accepts a peer's new connection before it closes the lost one, so each peer that dials again adds at least one until that turn of `TcpPath::advance` ends. The progress thread can do both while the program counts. And if two calls of one peer arrive in the wrong order, `TcpSender::on_call` keeps both until the older is reset or the peer dials again. A false alarm needs nearly every connection to be open, so it should be rare, and none of this lets a leak pass. The client should count again after a short wait and record the lower number, which removes the brief cases. That is not done yet. This review read the code and ran nothing. The bound was then given room for just these cases: a third connection for each peer, and one descriptor in the middle of its move. That is 34 for large jobs, and 28 for 8 ranks on 4 machines. A second reviewer found this right, and had it tightened for 7 to 11 peers, since each direction has only 12 places. That room also lets a lasting leak of up to 7 descriptors pass in the small jobs, and of one in large jobs. |

## Changes made when writers began to overtake quietly

| | Change | Verdict |
|---|---|---|
| Q1 | `Ring.AStoppedWriterHoldsUpTheReaderAndThenWakesItForThoseBehind` demanded an urgent wake-up from a writer that an ordinary packet had overtaken. [That was costly](sharing-the-intake.md). It now demands a wake-up as urgent as the most urgent packet behind the writer, which counts all of those packets. A new test covers a packet that becomes urgent later | **The design changed, and the new test is as strict.** The old one demanded one urgency for every case. The new one demands the exact urgency for each, and a count of packets too. By reading, no urgent wake-up can be lost: a writer notes the count of urgent packets before it reserves, and compares it after it has sealed its packet. An urgent writer that raises the count later than that also wakes the reader later. |

## Changes made when messages stopped waiting for dials

A message now [sets out in chunks](connections.md#no-message-waits-for-a-dial) while its connection is being dialled. Tests that
relied on the very first message taking the connection now send one message first, and wait until their sockets are there.

| | Change | Verdict |
|---|---|---|
| D1 | `e2e.connections` demanded that no byte passes through the agents. It now allows exactly the connecting messages, 1 MiB each way. `many-peers` allows the first message from each of 15 peers, where it allowed 2 of 14, and the program checks instead that the first 11 connections and the last one are made. `nothing_is_sent_during_a_stop` allows its first message, and also demands that no connection was lost | **The old tests were wrong for the new design, but the new ones were looser than needed; tightened in part.** The allowance is an upper limit, not an exact amount. If a connection took over a connecting message early, the rest of the allowance could hide later messages of up to 1 MiB, which are just the sizes around the thresholds. The bytes through the agents must now be whole chunks, which the connecting messages are and all but one of the later ones are not. **Still looser:** `many-peers` now shows that a rank gets 11 connections, where it showed 12, and up to 15 MiB for each rank may pass through the agents. That a connection takes over in mid-message had no test on real sockets; the audit's `handover` now shows it. |
| D2 | `large_messages_go_from_rank_to_rank` of the hosted launchers, and the deadlock test of the watching thread, send a second message once they are connected. The former demands that all of the second goes from rank to rank | **Stricter.** The hosted test used to accept a single byte from rank to rank. The deadlock test has the same assertions, after more traffic. |
| D3 | The unit tests' `Transfer` passes packets once more before it begins, for the recall. No assertion changed | **Sound.** Only the set-up changed, and the counts of bytes by path are as exact as before. |
| D4 | `OnlyTheEnvelopeHasToPassThroughTheAgents` lets 100 ms pass before it expects the release, which is now deferred, and demands that none comes sooner | **Sound, and stricter.** A new test demands the release at that deadline when the connection has fallen silent, so a lost confirmation costs 100 ms and cannot hang a send. |
| D5 | The binding tests demanded that all of the library's threads may use all of their machine's cores. With a rank on every core, the progress thread now stays on its rank's core, and they demand exactly that. The agent and the watchdog are checked as before | **The promise changed, and the test follows it exactly, but the old promise lost its only test; added.** With cores to spare, every thread of the library must still be free to use them all, and a new test demands that. By the code, a rank that leaves a crowded core leaves its progress thread behind on it. That can cost only time. |

## Changes that make a test's condition certain

[steady-tests.md](steady-tests.md) says why. Only S1, S11, and `stutter` in S10, had been seen to fail. The author of S8 to S10 wrote
none of the checks that they mend.

| | Change | Verdict |
|---|---|---|
| S1 | The HDF5 program writes a fifth dataset, whose pieces are probed for and exceed the small pool. The test counts five datasets instead of four | **The old test was wrong, and the new one is stricter.** No promise says that small pieces must overflow. The four older datasets are still written and compared. |
| S2 | NetPIPE's stream, ScaLAPACK's larger matrices and the BLACS testers run with `late_receiver.c` preloaded where an overflow is demanded. They must now also show that it had its effect | **Sound.** The preloaded receive only probes first, which MPI allows, and it stops doing so after the first overflow. The runs with the default pool are untouched. |
| S3 | `programs.MainJob` has bursts of 96 results instead of 16, so that a collector's own results overflow its pool. No assertion changed | **Sound.** It is the same job with six times the results. A collector's own results now suffice for the overflow that is demanded, but the others' meet the same full pool. |
| S4 | The advice tests' collector waits for a marker from each sender, where it waited for flags for half a second at most. No assertion changed | **Stricter.** The advised pool must now hold every message that can have been sent, however slow the senders are. |
| S5 | In the launch tests' `overflow`, rank 0 waits for a marker from each sender instead of sleeping for a second. No assertion changed | **As strict.** The marker must also get past the full pool. |
| S6 | The status tests' job is ready only when every rank has left the first barrier, and `free_port` claims its port against other tests. No assertion changed | **Sound.** Both are changes to the set-up. |
| S7 | `fault/test_fence.py` held the union of both roots' fences to the limit of one name, although the roots may differ. It now holds each decision to that limit, allows two decisions at most, and demands that they explain every listed name. **This accepts a recovery in which the two roots fenced one different name each, which the old test refused** | **The old test could fail a sound job, but the new one was looser than its reason; tightened.** The roots may differ about a machine that is merely slow. They cannot differ about one that was frozen before the burst and until after the resume, since neither can have heard from it. Yet a second decision that named some link instead now passed, and such a root would have resumed without evidence. Those recoveries must now have exactly one decision, unless the frozen machine is a root, which may decide for itself when it wakes. In the test of a delayed link, each decision must name that link or its sender. The runtime passes both. That one recovery can list twice P3's 2% remains [a stated limit](audit.md#findings) (finding 12). |
| S8 | Mends A1. The report lists each decision apart. The audit counts the names of each against the limit, allows two decisions at most, and demands that their union is the recovery's list. Three new forgeries must be refused. The simulator compares each logged decision with the true ones, where it compared the unions | **Stricter.** Everything that the old check refused is still refused, and the checker no longer takes the report's word for the size of a fence. |
| S9 | Mends A3. `chatter-stop-agent` is back. It wakes the launcher only when every rank of the job has exited, and the launcher must then still end in time with one cause. `chatter-long-pause-agent` stays | **Stricter.** The ranks must fail and exit while their agent is stopped, within the same 30 s. |
| S10 | `stutter` and `stutter-crowd` demanded a fence, which needed a random freeze to fall into a recovery. After the same 10 s of random freezes, they now freeze a machine across an overflow that is certain to come, and demand a new fence within 6 s. **The demand for a fence can thus be met without any of the random freezes having caused one.** Until then each step has one more reduction | **The old demand was wrong, and the new one had a small gap; closed.** A recovery takes about a millisecond, and a frozen machine soon holds up the whole job, so few freezes meet one: in one pass, five such scenarios fenced between 1 and 8 times. The 10 s of random freezes and all checks of them are unchanged. But the status only counts fences, so naming a sound machine would have passed. The report must now have a recovery whose only decision names the frozen machine. It does not say which recovery that was. |
| S11 | The tests' `OpenTcpSockets` finds a socket's inode through `/proc/self/fd` instead of `fstat`, which TSan reported as a race with the progress thread's `close`. No assertion changed | **As strict.** Both calls give the same inode. |

## A change to the tests on the verbs provider

| | Change | Verdict |
|---|---|---|
| V1 | `rdma`'s test of memory sent 100,000 messages and demanded that all were read through libfabric. On an overloaded host 4,400 fell back to TCP, as they must when a peer is silent for 1 s. The program now goes on until the device has made 101,000 reads. No assertion changed | **The old test was wrong on a stalled host, but the new one lost a demand; restored in part.** The assertion is the same, but with exactly 100,000 messages it had meant that none fell back. Now any number could. At least 80% of the bytes must now be read, against the 95.6% that was seen. That line first ran, and passed, at ab6e140. The test of `sluice check` on verbs still fails on any fallback in a short job. |

## Changes that had no row

The reviewer of Q1, D1 to D5, S1 to S11 and V1 wrote none of them, and read every other change to the tests from 269f95e to b76e5af.

| | Change | Verdict |
|---|---|---|
| N1 | The audit allows a rank three more descriptors for each peer, if the job uses libfabric (3c1d43c) | **Sound.** The bound for every older job is unchanged. [The TCP providers](../docs/rdma.md) take two for each peer, and a third is one that is being replaced. These jobs could leak about 20 unnoticed. |
| N2 | The audit's firewall takes TCP on ports other than 7000 and 7001 for traffic between ranks (3c1d43c) | **Sound.** Under `sluice run`, a job without libfabric has no such traffic, and no scenario under another launcher uses these filters. With libfabric it is the harder test: a cut of the links alone now leaves the provider's connections working. |
| N3 | The audit adds libfabric's bytes and fallbacks to its figures for connections (3c1d43c) | **Sound.** Both are zero for every older scenario. |
| N4 | The test of `sluice check` suppresses leaks within libfabric (d9ee190) | **Sound, but wide.** It also hides an object of libfabric's that we never close. The test of libfabric's memory would show one that recurs. The same commit lets `sluice check` pass if any byte went from rank to rank, where it demanded half. So that command no longer fails on a firewall that lets connections open and then breaks them. |
| N5 | The scenes of `e2e_connections` do not wait for TCP connections under libfabric (6642451) | **Sound.** There are none to wait for, and nothing changes without libfabric. |
| N6 | In the simulator, every rank may invite feeders (6b440c9), and 45% of the seeds with connections use RDMA (87e6853) | **No check changed.** But a rank whose agent has a core never invites feeders, and no seed now runs with that setting. Its shortcuts are a subset of those that are simulated. |
| N7 | Several suites ask for fewer processors, and compilers run beside them (16f56a0) | **Harder.** No limit changed. |
| N8 | The renaming (e30a677) | **No assertion changed.** The files were compared token by token, without comments and strings. They differ in names, paths and one new test. Three planted bugs were written again, with the same effects and the same expected complaints. |

That reviewer made the tightenings of D1, D5, S7, S10 and V1, and two changes to new tests of their own.

| | Change | Verdict |
|---|---|---|
| N9 | In the new `feeding-turns-mutual`, the collector grew by 20 MB where 16 were allowed. The client's way of receiving sometimes posts 300 buffers at once, and this program now posts 6 at most. With the same traffic and the same bound it grows by 11 MB, like every other rank | **Sound, but the workload is lighter in one respect.** The growth was the client's own: 300 buffers of up to 70 KiB, for which this program has no allowance. The bound and the traffic are unchanged, which is stricter on memory than raising the bound would be. No job now has hundreds of posted receives and one-way shortcuts together. The other programs still post 300. |
| N10 | The new `feeding-stutter` reset connections for exactly 10 s, and the checker refuses to judge a fault of that length. It and the freezes beside it now last 8 s, as in `roaming`. Judged as a delay, the first record keeps every promise | **Sound.** The promises cover faults of less than 10 s and of 11.5 s or more, so the checker refused the old scenario before it judged anything. No limit changed. The freezes need not have been shortened, but `stutter` still runs them for 10 s. |

## A change for trial transfers

| | Change | Verdict |
|---|---|---|
| T1 | In libfabric's scene `silence`, ranks 1, 2 and 3 each sent one message in turn. That relied on rank 2's message waiting for a fabric that had just been silent, which is [the fault that was fixed](silent-paths.md). Ranks 1 and 2 now send at the same time, and rank 3 sends until two reads have ended. No assertion changed | **The old scene was wrong; the new one was looser, and two tests now make up for that.** By design, rank 2's message no longer waits, so the old scene could not fill half the slots. The new one still fails if the reads are never dropped, which was tried on both providers. But the old scene required rank 3's first message to be read, and the new one lets rank 3 send any number. It sent two in each of 10 runs, so no fault is hidden. A bound in the scene would depend on the host's load, so `DroppingReadsCostsAnotherPeerOnlyItsTrial` holds it on a simulated clock. `TrialsThatNeverEndAreDroppedToo` keeps the old order, one sender after another. Both fail if the reads are never dropped. |
| T2 | libfabric's `children_get_no_sockets` (b8b85f4) runs up to ten jobs, and judges the first in which nothing fell back | **Sound, with a remainder.** A child may inherit a connection whose first read has not ended, as docs/rdma.md says, so a job that fell back proves nothing. A job that fails is not run again, and ten fallbacks in a row are an error. With the sockets left unmarked, the test fails on both providers. For any other provider it passed without running a job, and now reports a skip. The remainder: if a fork made the parent fall back only now and then, the next job would hide it. None of 30 jobs fell back on a loaded host. |

## Planted bugs that followed the channel's states

| | Change | Verdict |
|---|---|---|
| C1 | Five planted bugs patch lines that [were rewritten](channel-states.md): `accepted_behind_rejected`, `no_notice`, `rejected_message_dropped`, `resent_out_of_order` and `stale_number_cancelled`. Each now names the new line and plants the same fault. None had failed, and no `caught:` line changed | **As strict,** by reading. Each patch has the same effect as before, and must draw the same complaint. |

## A change made when datagrams began to travel in fragments

| | Change | Verdict |
|---|---|---|
| F1 | Five scenarios of the audit failed because `meddler.py` crashed. It captured a whole train of fragments from a virtual link, and could not send on a frame that was longer than the MTU. It now splits the train as a network card would, and plays its tricks on each fragment. No assertion changed | **Sound.** The tool crashed before anything was judged. A datagram that fits the MTU meets the same tricks as before, and a fragment can now be lost or altered by itself, which is harder. |

## Changes to the fault tests for a host that stalls

[steady-tests.md](steady-tests.md#the-fault-tests-on-a-host-that-stalls) says why. H1, H2, H5, H6 and probably H4 had been seen to fail, under injected stalls or heavy overload.

| | Change | Verdict |
|---|---|---|
| H1 | The cuts of 11.5 s that must be fatal now last longer by any time for which the whole host stands still (over 0.35 s at once). These are the five tests whose names end in `cut_too_long`, `cut_while_nothing_is_sent`, `a_cut_is_fatal_although_the_links_were_idle`, and the audit's long cuts. On a host that does not stall, the kernel still ends the cut after exactly 11.5 s. The 30 s still count from its start | **The old tests were true to P6, and it was P6 that said too much; it is corrected, and one exact cut is restored.** A machine that sleeps across the limit cannot tell 9.5 s from 11.5 s, so "always fatal" cannot be kept. But the runtime also leaves out short pauses in mid-cut, where it could tell. That is a choice, and the README now names the exception. Against that promise the new tests are as strict but for one gap: they also lengthen the cut if only the test's own process was held up. So `a_cut_is_fatal_although_the_links_were_idle` again cuts for exactly 11.5 s, as the simulator does. **Later the change was undone in all of these tests,** since the fault is the runtime's. |
| H2 | The audit's `many-patterns` polls until it finds its message, where it gave up after 8 s. **Only the 60 s for the whole job now limit it.** The unit tests of `polling_test.cpp` still limit the number of round trips, without a clock | **Too loose; restored.** The 8 s had found [a real fault](audit.md#findings), number 14, which only made polling slow, and the unit tests have no clock to see that. `many-patterns` has its 8 s again. In `make test` it has the machine to itself, and the form without a limit runs among the other tests as `many-patterns-patiently`. Only `make audit` now holds the 8 s beside other jobs. |
| H3 | The audit judges a pause by the length that it was meant to have. A pause of 9.5 s that a late harness made 10 s long used to crash the checker, and must now be survived | **Sound.** The old checker crashed and judged nothing. A pause that overran must now be survived, which is more than P6 asks. A fatal pause is judged as before. Only a pause that overran by 2 s would be judged wrongly, and the checker would then complain of a sound job. |
| H4 | The fault tests that wait for a failed job's processes to end know them by their start times too, as in 16 | **As strict.** A process that stays keeps its start time. One whose start was never noted raises an error, and is not taken for dead. |
| H5 | Seven tests of `test_shortcuts.py` that count datagrams or limit the time of a step run with the machine to themselves. No assertion changed | **Sound, with a remainder.** These limits are there to show that a step does not wait for a repeat, which a quiet host shows best. Two newer tests have joined them, for the same reason. Faults of datagrams on a busy host are left to `UnderOverflow` and the audit, which still share it. |
| H6 | Each job of libfabric's test of memory gets 400 s instead of 120 s before it is taken to hang. Its workload and its limit on memory are unchanged | **Right for memory, but it removed the only limit on libfabric's pace; added.** 120 s allowed 8 ms for each round of eight reads, and 400 s allow 27 ms, which would hide a wait for a timer, as in 17. A new test, `Pace`, has a tenth of the transfers and a tenth of the old limit, and the machine to itself. For the test of memory the 400 s are only a guard against hangs, and no promise rests on them. |

## Changes to the other tests for a crowded host

[steady-tests.md](steady-tests.md#the-other-tests-on-a-crowded-host) says why. All but L7 to L10 had been seen to fail under heavy overload.

| | Change | Verdict |
|---|---|---|
| L1 | `FrozenSender`'s jobs get fewer cores than they have ranks, so these tests no longer see ranks that spin. The release build keeps its 8 s. **The sanitizers get 60 s,** with a silence limit of two minutes, and the machine stays frozen throughout | **Too loose; restored beside the new form.** A rank that spins takes other paths through the library, and the old test was right to cover them. `FrozenSenderWithCores` runs the old jobs with the old 8 s, and has the machine to itself. **The sanitizers' 60 s are sound:** the machine is frozen until the others' messages are in, so any wait for it still fails, and the release build holds the time. The sanitizers run both forms. That spinning ranks are several times slower on a crowded host is the runtime's weakness, and is not cured. |
| L2 | The stopwatch's long stop has 3 s instead of 1 s between the cue and the burst, the collector is late by 3 s instead of 1 s, and the pause lasts 6 s instead of 3. No assertion changed | **The longer lead is sound, but the longer stop loosened two checks; tightened.** The stop grew from 2 s to 3 s, so a stopwatch that saw only a fifth of it would have passed. It must now prove 750 ms instead of 500, and must catch a report of 600 ms instead of 400. Those are the old shares. |
| L3 | The series' tests allow a case 150 s without output instead of 25 to 60, and 400 s in all instead of 200. A cued round of the stopwatch lasts until its pause has ended. No assertion changed | **Sound for the sanitizers; restored for the release build.** These limits only guard against hangs, but the reason given was TSan's slowness, and in the release build 25 s of silence would be a fault. The longer round mends a real fault of the benchmark. But a round whose pause never came would have lasted over 2 s too, and passed. In the release build it must now end before its 30 s of waiting are over. |
| L4 | Under a sanitizer, the limits after which a job is taken to hang are doubled: those of `run_job`, and ctest's in `mpi/` and `e2e/`. ScaLAPACK's jobs get 240 s, as BLACS's do, instead of 120 | **Sound for the sanitizers; ScaLAPACK's limit is restored.** A sanitized job is there to find bad accesses and races, and its limit asserts no promise. The release build runs the same jobs with the old limits. ScaLAPACK's was raised in the release build too, where its tests took 8 to 18 s in a whole run. It has 120 s again, and so 240 under a sanitizer. |
| L5 | In the launch tests, MPICH's `mpiexec` reads an open pipe instead of `/dev/null`, and one warning of Open MPI's `mpirun` about its own `setpgid` is ignored | **Sound.** Both are races within the other launcher. The pattern matches that one line of `mpirun`'s, and any other output or exit code still fails. |
| L6 | `reduction_user_operators` computes its expected values with `MPI_Reduce_local` for the first 4,000 items, and calls the operation itself for the rest. Every item is still compared | **As strict.** The collectives get the same vectors, and their expected values now depend less on the library. The calls of `MPI_Reduce_local` that were dropped each had one item, like the thousands that remain. |
| L7 | `ClosedJoin`'s cut ends when the three notices have appeared, instead of after 17 s. They must appear within 25 s, before the second round of notices is due | **Too loose; restored.** A notice that came 9 s late would have passed, and the join had to outlast a cut of only 15 s. The old test had never failed, even under overload. |
| L8 | In `file_limits`, the rank that crashes first hears from each of the others that its open has returned | **Sound.** The test is of a crash during the write, and that is now certain. No check changed. |
| L9 | The tests of the report wait until both senders have sent everything | **Sound.** The checks always took for granted that both senders had sent everything. None changed. |
| L10 | The ports that tests choose are 16 apart | **Sound.** It changes no job and no check. |

## Changes made when a collector began to invite every feeder

No test had failed by chance. These asserted the old rule, that one feeder in three is invited.

| Test | Change | Verdict |
|---|---|---|
| `shortcuts.OnLoopback`, one of three feeders | It now demands that feeders use datagrams, with no upper bound. What bounds them now is the number of places, and a new unit test asserts exactly which feeders get one. | **Sound.** The upper bound stated the old rule. The lower one is unchanged, and the unit test is more exact than a count of packets was. |
| `shortcuts.OnLoopback`, two feeders stay with the agents | Two feeders are now invited. It is replaced by the same job with results of under 4 KiB, which must still send no datagram. | **Sound.** It still shows that a collector does not invite everyone who sends. The unit test holds the length and the count to the byte and the message. |
| the simulator's scenarios | They no longer draw the share of feeders to invite. Two thirds of them already invited all. No other draw has moved. | **Sound.** The setting is gone from the runtime, and its draw was the last of its stream. Half of the seeds have only one or two places, so some feeders still go uninvited. |

## The reviewers' own changes

Someone who wrote none of them checked N9, N10 and the changes below, by reading alone. None is less strict than before, and none hides
a fault. The further question was whether a sound system could now fail by chance on a loaded host.

| | Change | Verdict |
|---|---|---|
| R1 | S7: a frozen machine that is no root must be the only decision, and each decision about a delayed link must name that link or its sender (e08730b) | **Stricter, and sound.** A decision must name every machine that has not confirmed, and has room for one name. The test wakes the machine only after all others have resumed. A decision must also cover the delayed link, and cannot name the collector. That takes for granted, as the old test did, that the sender's agent has sent something within its head start of 0.5 s. |
| R2 | S10: some recovery's only decision must name the frozen machine (4a92762) | **Stricter, and sound.** Machine 3 is a root in neither job, so R1's argument holds. The report keeps 1,024 recoveries, and the job ends soon after the freeze. |
| R3 | D1: the bytes through the agents must be a multiple of 64 KiB (e08730b) | **Stricter, and sound.** Chunks have a fixed size, a connecting message is 16 of them, and a connection takes over only between two. A later message goes back to chunks only if its connection is silent for 1 s, and the older limit of 2 MiB already took for granted that it is not. |
| R4 | D5: with cores to spare, the library's threads may use them all (e08730b) | **The demand is right, but the test as committed there has a race.** It finds the threads by name and demands two, as soon as the ranks are ready. The progress thread names itself when it first runs, and `MPI_Init` does not wait for that. The older `check_machines_cores` has the same race. Both should wait until the name `sluice` appears. A thread sets its processors before its name, so nothing else need change. Both now do, with the same assertions. |
| R5 | V1: at least 80% of the bytes must be read through libfabric (e08730b) | **Stricter, but not certain to pass.** The share depends on how often the host stalls a guest, and 80% rests on one run. The line has since passed once, at ab6e140. It belongs to `make test-rdma`, and not to `make test`. |
| R6 | T2: the test reports a skip for other providers, and two unit tests count the drops (26cb9e2) | **Sound.** Both default providers still run. A job is repeated only if it succeeded and fell back, never because an assertion failed. To fail by chance, the test needs a stall of 1 s in each of ten jobs. The unit tests use a simulated clock. |

## After `sluice check` became stricter

| | Change | Verdict |
|---|---|---|
| K1 | `sluice check` on TCP now fails if over 16 MB went through the agents, which a stall of 1 s on the host can cause. Three tests (`launch/test_check.py`, `launch/test_slurm.py` and `packaging`) demanded that it exits with 0. They now demand that some bytes went by TCP, which is all that 0 used to mean, and that the exit code agrees with the printed figures. None had failed | **As strict as the old tests were, but none demanded that the command ever approves; added.** A runtime that always fell back on the agents would have passed all three. A new test in `e2e/test_large.py` has the machine to itself, and demands 0 and no complaint. |

## Other changes from 781be85 to a4fbd52

The reviewer of F1, H1 to H6, L1 to L10, K1 and the feeders' tests wrote none of them, and read every other change to the older tests in this range.

| | Change | Verdict |
|---|---|---|
| M1 | The two tests of idle processor time have the machine to themselves, after they measured 1.09% and 1.08% beside compilers (578f56b) | **Sound, with a remainder.** The limit and the workload are unchanged, and a process that polls or wakes too often fails on a quiet host too. But the failure was a true measurement: beside compilers on a virtual machine, an idle agent can be charged a little over 1%. |
| M2 | The unit tests of tags call `portable_gmac` with a nonce, where they called `openssl_gmac` (07187e0) | **As strict.** The two functions became one. The implementations are now also compared with random nonces. |
| M3 | The soak's length can be set, and its looks are spaced to match (6de093f) | **As strict.** The default gives the old steps, the old 0.5 s and the old limits. |
| M4 | On real machines, a run that the checker cannot judge no longer ends the check of all runs (5ff4046) | **As strict.** That run counts as a complaint, so the check still fails. |
| M5 | The audit's `assembly` can run without a shared file system, with shorter blocks, and a load stops when a flag says that time is up (5ff4046) | **No older scenario changed.** Only the new programs for real machines use either. |

## A fuzzer that ran out of its own memory

| | Change | Verdict |
|---|---|---|
| Z1 | `bulk_fuzzer` ran out of memory after about 300,000 inputs. It tampers with a stream by repeating a part of it, and had found that doing so again and again doubles its own copy of the stream. It now repeats nothing in a stream that already exceeds 64 KiB | **As strict**, says a reviewer who did not write it. The memory was the fuzzer's: both saved inputs still take the old fuzzer past 2 GB, and at least 95% of the live heap was allocated in its `tamper`. The new one passes both in 2 ms and 34 MB. No check, limit or seed has changed. A sender has at most 600 bytes in flight here, so any genuine bytes can still be repeated a hundred times over. A longer stream could show nothing more, since the reader has fixed buffers and stops at the first frame that is not authentic. |

## The audit's check that fragments are joined

The agents deliver whatever a shortcut loses, so a job gets every message even if its fragments are never joined. The verdicts are by a reviewer who did not write these scenarios.

| | Change | Verdict |
|---|---|---|
| J1 | The three calm `fragments-*` scenarios required that under half of all datagrams were repeated, and that missed a planted bug. They now wait for a second in which 600 KB of long packets reach the collector's machine (7659381) | **Sound, and stricter.** A loss closes a shortcut for a second, so a broken one repeats little and carries little. On an overloaded host a healthy job carried 0.9 to 3.4 MB in each of 11 seconds. With every long packet dropped just behind the counter, it carried at most 0.2 MB in each of 120. One good second in 60 is enough, so the check finds joining that is broken, and not joining that fails now and then. |
| J2 | The same commit stopped requiring a repeated datagram in `fragments-spoiled` and `fragments-merged-spoiled` | **Nothing is lost, but a gap remains.** Two calm jobs repeated over 800 datagrams each, so that requirement held without any fault. Neither version proves that the rules which spoil fragments matched a packet. A counter on each rule would. |

## Changes made with our own MPI-IO and with isolated tests

The reviewer wrote none of these, and read every change to the older tests from 30f0058 to b9a7199. Those without a row only add checks.

| | Change | Verdict |
|---|---|---|
| G1 | Every test runs under `isolate`, which turned a test's death by a signal into an exit code (1740cba) | **Too loose; tightened.** ctest ignores the exit code of a test that is judged by its output, as the planted bugs are. So a simulator that complained and then crashed would have passed. The script now dies of the same signal, and a new test, which failed before, shows it. |
| G2 | Every test has [a network of its own](isolated-tests.md), with loopback only (1740cba) | **As strict, with a remainder.** No condition for a skip depends on what is hidden. The tests of interfaces, cuts and strangers on the network already built their own networks. Those that demand loopback read the bound address, so a wildcard still shows. Those of the host's name ask for it in the job's namespace. But libfabric's other tests now use loopback, so only its `OnTheNetwork` chooses a device that reaches other hosts. |
| G3 | The launch tests' program waits 30 s for its connections, where it waited for ever (df8fb5b) | **Stricter.** Giving up aborts the job and fails the test, which used to fail after 60 s. The counts of bytes are unchanged, and the hang was mended in the runtime. |
| G4 | On a full disk, every rank's wait for a nonblocking collective write must fail, and the close must succeed. Before, only rank 0's wait had to fail, and every close (33acf28) | **Stricter.** Every rank must still hear of the error, and now at one exact call. The close failed only to tell the ranks that had not heard. |
| G5 | Three tests of ROMIO's library are deleted, and the package's test no longer looks for ROMIO's licence (33acf28) | **Sound.** They tested how that library was linked, a run without it and a build without it. None of these exists now, and no code of ROMIO's is shipped. The package must still run `files.c`. |
| G6 | The checks of the SEG-Y headers moved into a function, and the status test of 1,000 machines prints more when it fails (8412618, 2c4dbbf) | **As strict.** No assertion or limit changed. |
| G7 | The new `fault/test_file_locks.py` (1b7156c) | **Sound, with one gap; tightened.** It proves that the frozen rank has the lock, and that the others wait. One more write for each is an exact bound, since the next needs the lock. But the fatal cases allowed the holder to be gone, and a runtime that killed it would have passed with a wait that cannot be ended. It must now still hold the lock when the others have ended. As in the other tests of a 9.5 s pause, a host that holds up the test itself for long enough can make that pause fatal. |

## Changes made with the new links

The reviewer wrote neither the links nor these changes, and read every change to the older tests that came with them. Those without a row only add tests or remove a function that the wire no longer has.

| | Change | Verdict |
|---|---|---|
| L1 | The test that a partition causes no storm runs whole links, where it ran bare dialers. Pings have taken the place of trial dials, so it counts both | **Too loose; tightened.** Its upper bounds imply the old ones. A second reviewer found that its floor counted pings that never arrive, so dials alone must now reach the old rate once trial dials have begun, 3.6 s into the cut. Before then it is weaker, as the documents say of a network without datagrams. But a bare dialer stood for any link that wants a connection, and the new test cut only links that still had one. A second test resets them first. It failed: 999 links made 54,000 tries a second, where 4,200 are allowed. |
| L2 | In the test of a frame that is acknowledged in the middle of its replay, the peer first sends its opening frame | **As strict.** A replay now waits for that frame, so without it there would be no middle. Every assertion is unchanged, including the exact count of bytes that are still written. |
| L3 | The fake network carries datagrams, and no longer tells a link how far its bytes have got | **As strict, with a remainder.** Cuts drop datagrams, pauses hold them up, and no older test's limit has changed. But the older tests now all run with datagrams, so they say nothing about a network that drops them. There, 40 ms between two cuts are enough only if the first has lasted 3 s. |
| L4 | `frame_fuzzer` never set the flag of last words | **Too loose; tightened.** It used to try every flag, and this is the one that skips the check of a frame's number. It now sets it again, and expects such frames in any order and all others in order. It also cuts frames and resumes them, and sends any receipt in frames, hellos and pongs. |
| L5 | The planted bug `failure_declared_early` has moved to `health.cpp` | **As strict.** It takes the same 1.5 s off the same limit, and the simulator makes the same complaint within 100 seeds. |
| L6 | The simulator's black hole judges a write by what was offered, not by what the socket took | **Sound.** A socket of 204 bytes used to cut a long write into pieces that passed, which no kernel does. More is dropped now, so a short black hole is harder to survive, and a lasting one must still be fatal within 30 s. |
| L7 | The simulator's two checks for a hang wait while the bottleneck holds traffic up | **Sound.** Only runs with racks have a bottleneck. It queues and drops for at most 60 s, and a hang is still there to be found afterwards. The 30 s after a fatal fault are not excused. A job that only stands still during the congestion would pass. |
| L8 | 2% of the seeds are congested, with faults, shapes and timers of their own | **As strict, with a remainder.** The choice draws on a generator of its own, so the other 98% keep their scenarios. A seed that once failed may now be one of the 2%. The model spares a path that has been starved for 6 s, so it cannot show what a longer starvation does. |
| L9 | Where a firewall drops datagrams, repeated cuts were at least 300 ms apart, and not 100 ms | **Too loose; restored.** The old links needed no datagrams to live through these cuts, so the test was right and the links had become weaker. At 100 ms, 8 of 12,000 such seeds lost a healthy job. |
| L10 | Congestion counted among the faults that may keep a lost rank's name from a machine | **Too loose; tightened.** The reason is true: in 3 of 800 congested runs with a crash, the news did not get across. But the change turned the check off in all of them. Now some machine must name the rank first, and another cause is allowed only 9.5 s after that. 12,000 such runs pass. |
| L11 | The tests' real network can have a second rack and a slow cable, and the recording client has `--burst-kib` | **No older scenario changed.** Both are off unless a test asks. The one new rule that is always there matches only the cable between the racks, and a packet that crosses it meets the faults on the next bridge. |
| L12 | Seed 21278 was called a hang. A child's last acknowledgement was still queued at the bottleneck when its parent replaced the connection, so the parent waited out its 10.9 s and ended well. That wait is now excused, as it already was where a reset loses that acknowledgement (72688f1) | **The test was wrong, and the excuse is slightly wider than needed,** says a further reviewer. It needs finished programs, a peer that has left and undelivered data, but like the two older ones it does not check that the peer is a child. It could hide a delay of 12 s after all ranks have entered `MPI_Finalize`, but no lasting hang and no wrong outcome. |

## Changes made with the fixes since 1c29f27

| | Change | Verdict |
|---|---|---|
| H1 | `test_large_messages_go_from_rank_to_rank`, under every other launcher, demanded that the second round of messages go wholly by TCP. It still does, unless the report counts a connection that was lost with a message on it. Then the rounds go on, for at most 100 s, until all six messages of one round have come by TCP. See [the bug](bugs/hydra-test-fails-on-a-stall.md) | It was less strict: a connection that was lost for any reason was excused. The reviewer has added that some rank must then have waited for about a second in a round. With that it excuses only what a stall looks like. |
| IO1 | `test_file_locks.py` no longer takes a lock from byte 2^62 on for the lock that it wants the victim frozen with. A waiter now holds such a lock to claim its turn ([atomic-write-starves](bugs/atomic-write-starves.md)), so the test could have frozen a waiter and not the holder | **As strict.** Only locks that start at 2^62 are left out, and none of those guards data. The victim must still hold the real lock, both at the freeze and after the survivors have ended, and no limit or assertion changed. |
| SE1 | `without_ticks.cpp` drops the wake-ups of agents at `ioctl`, and no longer at `eventfd_write`, since the agent's bell is now [a timerfd](bugs/descriptor-replaced-between-check-and-use.md). What the tests assert is the same. | As strict. The hook reports success, so the bell's other way to ring is never tried, and `LostWakeups.of_an_agent`, which passes only if a wake-up is really lost, still passes. |
| H2 | The rigs for `srun` and Open MPI's `mpirun` give each job a host file of its own, and under `mpirun` a folder of its own, so that a test can start several at once. No assertion changed | As strict. Only the paths of the host file, the login script and `TMPDIR` differ. A second reviewer read the change, and agrees. |
| H3 | `test_the_recipe_for_other_launchers_overrides_an_rpath` starts its job through a function that two new tests share. Its command and assertions are the same | **As strict.** The script, the hosts, the program and both assertions are unchanged. |
| H4 | `LastThread` in `test_stages.py` is skipped under ThreadSanitizer, where it could never pass: the sanitizer has a thread of its own in each rank, so the program's last thread is not the last. It runs unchanged in the other two builds | **As strict.** The `tsan` preset never selects `launch.stages`, so CI runs what it ran before. That the test cannot pass there was not checked. |
| LI1 | `ColdStart.TheLimitBeginsAfreshWhenEachMachineLearnsThatTheJobRuns` held the start back by one rank's `MPI_Init`, and demanded that a cut of 29 s be survived meanwhile. That was [the bug lost-before-init](bugs/lost-before-init.md). It now holds the start back by one link, with the same cuts, times and assertions | As strict. It fails if the limit does not begin afresh when the start ends, which was tried. |
| SE3 | `ColdStartRace.NoRankRunsWhileAMachineThatIsCutOffWouldStillBePatient` cut a machine off around the ranks' `MPI_Init`. Since [lost-before-init](bugs/lost-before-init.md) the patience is over by then, so there was no race left. The cut now falls around the last link. The test fails if ranks run one stage early | As strict. The assertion and the 20 moments are the same. When ranks were made to run one stage early, it failed at 8 of them. |
| SE2 | The tests of two open bugs, in `test_unruly.py` and `test_libfabric.py`, were expected to fail and must now pass. That of a socket that replaces ours uses TCP in place of a local socket, and also tries datagrams. That of idle callers runs on both providers, after a first exchange, and waits 140 s for each job in place of 60 s, since TSan needs 17 s. Each bug has a new test for what is still open | The test of sockets had lost the local one, and could pass without its race. The reviewer has put that case back, and the test now goes on until a connection has been replaced. Each case fails without the guard. The test of callers is as strict: its 600 callers and 256 descriptors are the same, and the wait only bounds a hang. |
| SE4 | The test of a socket that replaces ours before a send also tries a local socket, and repeats its exchanges until a connection has been replaced. No assertion changed | **Stricter.** The old cases and assertions remain. With the guard turned off, each of the three cases reported a write to the program's socket. |
| TT1 | The rig of `TagsInTurn` can also offer [large messages](bugs/tags-in-turn-starve-far-senders.md), for a new test. The three old tests get the same packets, and have the same assertions | As strict. The old tests leave `are_large_` false, and each changed expression is then the old one, also the demand that a take says it had the data. They pass, also under ASan. |
| PP1 | `cancel_long_send_too_late` is no longer expected to fail, and has more sizes, synchronous sends, a full pool and two machines. It has the usual 60 s, where 3 s kept the expected hang short. A new test, which is expected to fail, has a message beyond the send limit | Stricter. The old case is among the new ones with the same assertions, and must now pass. The bug is a wait that never ends, so 60 s shows it as well as 3 s did. |
| PP2 | `requests.cpp` also replaces the `operator new` that does not throw. Without that, `Requests.disconnect` failed under ASan, which saw its own block given to `free`. No assertion changed | As strict. The new operator goes through the one that counts and fails allocations, as the standard library's did. The file's tests pass under ASan. |
| LA1 | `test_closed_standard_streams` demanded 0 from a job whose output went to a closed descriptor, which [was a bug](bugs/closed-output-exits-0.md). It now demands 1 for that. It still demands success with all three streams closed, from ranks that print elsewhere, and now also the right output with the other two closed | Nearly as strict. It took any code above 0 for the 1, and had dropped the old command, in which ranks print with all three streams closed. The reviewer added both, each with exactly 1. |
| LA2 | `test_a_user_signal_does_not_end_a_machine_that_waits_to_join` ran a program without a handler, which [now gets the signal](bugs/sigusr1-in-join-dropped.md) after 2 s. Under the name `test_a_user_signal_to_a_machine_that_waits_to_join_is_kept_for_the_program` it runs one with a handler, and demands its checkpoint as well as success | As strict for the launcher, and stricter for the signal: only the kept one can give the first machine's checkpoints. That a program without a handler survives is no longer demanded, because that has changed on purpose. |
| LI2 | The planted bug `accepted_behind_rejected` follows a renamed function, and the endpoint's fuzzer changes a header's stamp together with its amount | **As strict.** The planted bug differs only in that name, and is still caught. The fuzzer can still reach all 64 bits of the word, though a small step now clears the stamp, which is 0 in its own sends. |
| CO1 | `refused_on_one_rank_and_repeated` demanded the right data from a call that one rank repeats with a corrected count. That cannot be told from [a skipped call](bugs/skipped-collective-taken-for-retry.md), so it now demands an error on every rank. The skipped call's test was an expected failure, and must now pass | **As strict, about a changed promise.** The old test and the skipped call's make the same calls and want different data, so one had to go. The new one demands an exact class on every rank, in that call and the next, and by reading would still hang if the `_c` form counted as another function. Lost is the right data after a correction by one rank, which MPICH gives and the changelog withdraws. A repeat after `MPI_ERR_NO_MEM` is still tested. |
| FO1 | In `languages.fortran.Sections`, `nonblocking_under_mpif_h` was an expected failure that asked for the data, and now [demands an error](bugs/fortran-packed-copies.md) that names the call. `blocking_call_with_a_pointer_to_a_component` must now pass, and `mpi_module` no longer leaves out blocking calls on views. Both old expected failures remain for binaries built against MPICH | **Stricter, but for one gap, now closed.** Two tests that could not fail now can, and `mpi_module` has more cases. But no test was left for what our own `mpif.h` still loses, a receive into `points%x`. It has an expected failure again. |
| PP3 | `Receiving.OfferForACancelledReceiveWaitsForTheNext` expected the next receive to pull the offer's data again. That data is now kept for slow senders, so the test demands a take that says so, and a finished receive. The old assertions remain in a twin whose offer has no data | **As strict.** The twin has the old assertions word for word, and the changed test demands more of the new case. Both pass. |
| V1 | Four unit tests of the links waited for a lasting silence to be fatal after 10.9 to 16.5 s. They now wait for [the deadline](bugs/short-faults-add-up.md), 20 to 23.5 s: `SilenceOnALinkNotInUse...`, `NoRankRunsWhileAMachineThatIsCutOff...`, `TrickledBytesCannotPutOff...` and `SavedAlteredAndReflectedDatagrams...`. `ARestartedMachineOrAnotherJob...` runs for 22 s and not 12. P6 allows 30 s | **Looser in time, by the recorded cost of the deadline.** Each new bound is within 2 s of what the rule now takes, and under P6's 30 s. No other assertion changed. The cold start's test still ends before the start's own patience does, so it can still see its race. The tests that a cut of 11.5 s is fatal keep their times. |
| V2 | `ElevenAndAHalfSecondsAreFatalAndReportedOnce` now demands a report from both ends of a one-way cut, and not from one. The fake wire reports a refused dial as refused, as the real one does | **Stricter.** It demands one more report, and the fake wire is nearer to the real one. |
| V3 | `CongestionThatNeverEnds...` and `AStallIsNoFailureWhileDataCrawls` stood for a starved connection by dropping every long write. They now let probes pass. A new test has the old setting, and demands the error within 29 s and not after five minutes | **Looser, and it hid a bug.** The old setting demanded that a link survive while all its long packets are lost and other data crawls. A short queue that counts bytes does just that on the real system, and [the probes ended such jobs](bugs/dead-path-beside-congestion.md). The new test demands the opposite of the same setting, so both cannot stand. |
| V4 | `APingIsAnsweredOnce...` stops recording datagrams before it replays its ping. The late pong now makes the link ask again, and the new ping took the recorded one's place | **As strict.** The same ping is altered and replayed, and the same answers are counted. |
| V5 | The simulator draws no stalled connection beside a fatal cut that heals within 20 s. In seed 75849 stalls silenced all links of the root for 1.9 s, which gives the same evidence as two short cuts that must be survived | **Looser.** A cut of 11.5 s beside stalls had to be fatal, and is now not drawn at all, so its other promises go unchecked too. The reason holds only for stalls that silence all links of a machine. **Undone:** those jobs are drawn again, and the one seed is [an open bug](bugs/long-cut-beside-a-stall-survived.md) that is expected to fail. A second reviewer found the drawing restored, and `sim` and `sim.rest` demand every seed below 100,000 but 75849. That seed's test accepted any failure, and has since been made to accept only this one. |
| V6 | The simulator has new kinds of fault, so its seeds draw other jobs. `--only-congestion` replaces `--pause-in-congestion`, and the planted bug `failure_declared_early` follows the line that it alters | **Stricter, but for V5.** The new option draws the old pause among other faults, and the planted bug still takes 1.5 s off the limit. A dead path during congestion, which is new, is allowed the congestion's length on top of 30 s, so the simulator does not hold it to P6. The tests of `test_verdict.py` only lost their marks as open bugs. |
| SQ1 | The tests of [short queues](bugs/shallow-congestion-kills.md) endure 40 s and not 30 s. The one that is expected to fail has 16 machines behind 2 KB in place of 12 behind 3 KB, and 16 behind 4 KB must now pass | **Stricter,** but the old case of 12 machines behind 3 KB is in no test now. Run by hand, it went on for 75 s in 4 of 4 runs. |
| OP1 | `files.names.ranks_that_get_different_files_fail` makes the kernel say that the files are on NFS, since [the prefix no longer does](bugs/nfs-prefix-refuses-healthy-open.md). Its assertions are the same | **As strict** for NFS. The prefix alone on a local disk now lets readers have copies, which is the fix. `the_nfs_prefix_says_nothing_about_inode_numbers` still demands both refusals for the prefix on an unknown file system. |
| OP2 | `files.pointers.a_removed_count_is_noticed` runs without extended attributes, since with them [the overlap is prevented](bugs/removed-count-overwrites-records.md), which a new test checks. Its assertions are the same | **As strict.** It still causes the overlap and demands the same errors. With the attribute, `a_removed_count_is_not_made_anew` demands an error before any overlap, and the right data. |
| OP3 | Two cases of `collective_leftovers.c` have `MPI_Comm_split` refused for a null result, since [a negative colour is now accepted](bugs/mpich-programs-refused.md). Their assertions are the same | **As strict.** The null result is refused inside the same recorded constructor as the colour was, and before any message. |
| FO2 | `discarded_copies.f90` also demands that requests which [never touch their copy](bugs/fortran-unused-copy-ends-job.md) work. `refusals.F90` is compiled with `-fno-sanitize=null`, which matters only if it is built with UBSan by hand: the compiler's own code for its unallocated argument was reported as a load. It also frees its arrays. No assertion was removed | **Stricter.** Every old assertion stands, and the new requests are finished and freed before the old cases go on. The option has no effect in the suite, which compiles these programs without a sanitizer, and the arrays are freed after the last check. |
| FO3 | `a_pointer_to_a_component_if_libgfortran_comes_first_behind_the_wrappers_back` is [no longer expected to fail](bugs/fortran-lm-turns-off-the-check.md). Its assertion is the same | **Stricter.** Only the mark is gone, so a failure now counts. The program, its options and the assertion are unchanged, and it passes. |
| FI4 | `CollectivesWithoutMemory.run_case` and its program take more than one argument, for [the new cases](bugs/open-without-memory-leaves-ranks-waiting.md). No assertion about the library changed | **As strict.** Every old case runs the same command with the same assertions. The program's check of its argument count is looser, but no old case has the three arguments that start the new code. |
| FZ1 | The segment's fuzzer gives its ranks the agent's clock offset, as a real agent does. Without it each input waited 22 s for heartbeats, ever since [the clock's fix](bugs/clock-without-proc.md). Its inputs and checks are the same | **As strict.** The offset is the only change, and the inputs, the stray stores and the checks are the same. |
| ED1 | `test_a_short_grace_and_a_cut_of_the_only_witness` and `test_a_parent_does_not_wait_for_a_child_that_has_left` are no longer expected to fail ([one](bugs/short-grace-cuts-the-news-off.md), [the other](bugs/parent-lingers-for-a-child-that-has-left.md)). Only the marks are gone | **Stricter.** Only the marks are gone. |
| MP1 | Three cases of `collectives_without_memory.c` demanded the right data from a call that one rank alone repeats after `MPI_ERR_NO_MEM`, and `all_refused` of `collective_leftovers.c` from ranks that repeat one unequally often. Both [cannot be told from skipped calls](bugs/skipped-collective-taken-for-retry.md). In these cases all ranks are now refused equally often, and the right data is still demanded. The case `skipped` is no longer expected to fail, and also demands the error | **Weaker, and made up for in part.** The old cases and `skipped` demand opposite results of the same calls, so one had to go, and wrong data is the worse. The new cases still fail every allocation in turn and demand the right data. That one rank can get past a full heap is [tested again](bugs/full-heap-ruins-a-communicator.md), with a real limit. |
| MP2 | `a_removed_count_is_noticed` is now `a_replaced_count_is_noticed`, and puts an empty file in the hidden one's place, since [no rank makes it anew](bugs/removed-count-overwrites-records.md). Its assertions are the same. `a_removed_count_is_not_made_anew` no longer skips itself, has two late ranks try twice, and replaces the expected failure. The faulty file system refuses to read extended attributes too | **As strict.** The replaced file brings about the same split, and the assertions are the same. The other test demands more, and covers the former expected failure. |
| LN1 | Commands of one job [must now agree word for word](bugs/series-mixes-shot-k-on-machine-k.md). In `test_series.py` and `SameLaunch`, two tests are no longer expected to fail, and the cases that let a machine have its own folder, number or host name are gone or demand a refusal. The test of guests that have all reached their own numbers no longer has one refused first. The audit gives its machines a `--job-name` | Reviewed. Stricter about mixing. The cases that are gone demanded what is now refused on purpose, and `test_a_name_stands_for_the_commands` covers the way out. With three machines the host's line may now name either guest's shot. |
| LN2 | `test_they_hold_at_most_256_sockets` is [no longer expected to fail](bugs/strangers-hold-513-sockets.md). Its assertions are the same | Reviewed. As strict. |
| LN3 | Four tests of [filters](bugs/filter-fails-unnoticed.md) are no longer expected to fail. Those with a stuck filter or another descriptor now start the program only when the filter is there. The step without MPI lives for 2 s after the signal instead of 0.3 s, and `head` has ended 3 s before the signal instead of just before it, since the launcher's looks take time. No assertion changed | Reviewed. Weaker, and restored. In 12 runs the old forms failed never with the stuck filter or the step, once with the other descriptor, and always with `head`. The last was [fixed](bugs/finished-filter-blamed-on-signal.md) and is `test_nor_is_it_if_the_signal_follows_at_once`. The step and the descriptor are back in their old forms as tests of the open bug. |
| ED2 | `test_a_machine_loses_power_before_all_links_are_up` is [no longer expected to fail](bugs/lost-before-links-are-up.md). The simulator's machines have joined, and it shortens the start's timeout only for a single path that never opens. `ColdNetwork` can begin with the join's paths open, which no old test does | **Stricter** in what it demands: a lost machine must now be named in time under the real timeout. But the simulator no longer runs a start without check-ins, and the `ColdStart` tests with cuts of 25 and 29 s model no job that has joined. The journal states that cost. |
| MP3 | `test_a_rank_that_starts_its_cryptography_does_not_crash` is [no longer expected to fail](bugs/openssl-crashes-without-memory.md). It runs two ranks and not four, so that two cores are enough to reach the bug, and also demands that a job which fails names the lack of memory | **Stricter.** It fails the same allocations, reaches the bug on fewer cores, and checks the cause too. |
| FO4 | Four tests are no longer expected to fail, with the same assertions: `a_pointer_to_a_component_in_a_library_that_is_linked_without_mpi`, `a_strided_section_of_strings_of_deferred_length` (whose program gained a nonblocking call), `pointer_to_a_component_under_mpichs_mpi_module` (with two more sets of options) and the one for mold (which names the new `libsluice-stubs.a`) | As strict. A tester compared the four with their old forms: the assertions are the same, and the additions only add cases. The one for mold was read, not run. |
| FO5 | `nonblocking_send_of_an_allocatable_result` and `nonblocking_receive_into_a_component_under_mpif_h` were expected to fail, and asked for the data. The standard forbids both calls, so they now demand [an error that names the call](bugs/fortran-implicit-interface-loses-section.md), at run time and from `mpifort` | Right. They ask for less than the data, but could not fail before, and now fail on a silent loss or an error of another kind. A short result must again arrive (FO6). |
| FO6 | [Short sends are now copied](bugs/fortran-short-expression-sends-stale-value.md). So `nonblocking_send_of_an_allocatable_result` demands the data for its 4 integers, and the error for 16. The harmless send in `freed_buffers.F90` has 16 integers instead of 8, so that it is still watched. `receive_into_face.F90` and `late_library_host.c` each gained a variant | As strict. The error is still demanded of both compilers for a result too long to be copied, and the short one must now arrive. The harmless send is longer than 32 bytes, and its array is still freed before the wait. The variants leave the old cases as they were. |
| VV1 | V3 is undone: `CongestionThatNeverEnds...` and `AStallIsNoFailureWhileDataCrawls` read as at 1c29f27 again. The fake wire now also cuts a burst of datagrams to its window while data crawls through that, as a full queue does. `CongestionDoesNotHideAPathThatDropsLongPackets` had the very same setting and demanded the opposite, so it now says what tells the two apart: bursts find room, or without datagrams the round trip is 8 ms and not 200. It sends three times the data, so that the crawl lasts | **Two tests are as strict as at 1c29f27 again, and the third is looser.** The text of the two is unchanged, and the wire's new rule matches a real queue, behind which a tester's jobs ran on. The third no longer demands the error within 29 s on a slow path without datagrams. That cannot be restored, since the other two demand the opposite in that setting, and the README lists the late error as open. |
| VV2 | Four tests of `test_verdict.py` are no longer expected to fail, and `sim` runs all 100,000 seeds again, 75849 too. Two new tests of what remains are expected to fail | **Stricter.** The tests that lost their mark keep their faults and limits, and pass. Seed 75849 must now pass outright, and so must 548401. |
| LN4 | In `test_other_mpi.py`, the tests of [a tool in the background](bugs/orphaned-tool-refused.md), of [thread-local storage](bugs/recipe-breaks-large-static-tls.md) and of [a static MPICH](bugs/clean-wrapper-runs-mpich-binary-alone.md) are no longer expected to fail. The last now has a program that lives long enough to be seen, also below a script, and demands the cause. Its short program has a new test, which is expected to fail | Reviewed. The first two are as strict. The third asks for more words and gives more time; its old form passed 12 runs of 12, and the test of the open bug keeps the short program. |
| ED3 | `test_nor_is_an_agent_by_other_machines` is [no longer expected to fail](bugs/starved-agent-kills-job.md). Only the mark is gone | **Stricter.** Only the mark is gone. |
| ED4 | `test_roots_that_cannot_hear_each_other_name_one_machine` is [no longer expected to fail](bugs/fence-names-a-sound-machine.md). The simulator demanded that the log name both roots' fences. It now also accepts only the first, or only one that followed within 10 ms | **As strict for the new rule.** A log with only the later fence still fails beyond 10 ms, and so does any fence that no machine resumed with. Both fences are accepted as before, so only the real test and the unit test demand one. |
| RS1 | `recovery_time.py` with `TEST_NODES` prefills at most 57 MiB. It had prefilled 63.2 MiB on 100 nodes, which overflowed the pool by itself, so the jobs had 1 and 6 recoveries. On 1,000 nodes it is 56 MiB as before. And one complaint of `tests/audit/fragments.py` has other words; its check is the same | As strict, by reading. The prefill on 1,000 nodes is 56 MiB by both formulas, and the demands of 50 recoveries and none over 100 ms are unchanged. The complaint differs only in its words. |
| WW1 | A wrapper on some machines [now needs `--job-name`](bugs/series-command-passes-for-wrapper.md). `SameLaunch.AMachineMayHaveAWrapper` became `WhatSeemsAWrapperMayBeAStepOfASeries`, which demands a refusal. In `test_series.py`, `test_each_machine_may_have_another_wrapper` gives a name, and the test of a long command is now `test_a_command_may_be_long`, without a wrapper | As strict. The old tests demanded an allowance that was the bug. The unit test now demands a refusal with the longer command on either machine, a new test does so on real processes, and the other two keep their assertions. |
| MP5 | In the cases `repeated`, `repeated-persistent`, `blocking` and `skipped` of `collectives_without_memory.c`, all allocations fail from the chosen one on, and not that one alone, which [no longer refuses a call](bugs/full-heap-ruins-a-communicator.md). No assertion changed. `fence_test.cpp` gives `find_fence` an empty set of latecomers | The changed cases are as strict about a refusal. But nothing tried a single failed allocation any longer, which now takes the new second attempt. The reviewer added `started-again` for that. The empty set of latecomers changes no old case. |
| MP6 | `full-heap` in `collectives_without_memory.c` has two more rounds, for [the constructors that take groups](bugs/full-heap-hangs-a-groups-constructor.md). The first three are as they were | **Stricter.** The three old rounds keep their calls and checks, and the new ones also use the communicator that they made. |
| MP7 | `test_nor_does_one_whose_c_library_finds_no_memory` also runs without an OpenSSL of the program's, which [a rank on x86 no longer uses](bugs/programs-openssl-started-too-early.md). With the old destructors put back, only those new jobs abort. The other tests with such an OpenSSL are unchanged, but reach its code only in `FrameTags` or without Intel's library | **Stricter** for that test, which keeps its jobs and gains eight. The tests with an OpenSSL of the program's demand what they did, but on x86 no job now covers a rank that uses such an OpenSSL, as ranks on ARM do. |
| MP8 | The audit's count of slow recoveries that no stall explains takes no stall for an excuse that is just the length of the alert or the resume. [Those](bugs/report-blames-a-sound-machine.md) would excuse themselves | **Stricter.** An excuse can only shrink, so the count can only grow. It is printed, and decides no verdict. |
| LN6 | `test_nor_is_a_script_that_fails_with_code_1` is [no longer expected to fail](bugs/filter-fails-unnoticed.md). It demands the exact code and the stage's name, and is skipped before Linux 6.15. The check of the kernel's version has moved from `test_crashes.py` to the harness | **Stricter** from Linux 6.15 on: code 1 and a name, where any failure would have done. Before that it is skipped, and an expected failure demanded nothing. The check of the version is unchanged. |
| LN5 | `test_a_program_outlives_its_filter_under_another_launcher` is [no longer expected to fail](bugs/dead-filter-kills-program-elsewhere.md). It sets a long grace, and also demands an exit code other than 0. For that it signals each rank's process group itself, since MPICH's `mpiexec` often exits with 0 after passing a signal on, on MPICH too | **As strict, with one test added.** The checks are the same, but no signal went through `mpiexec` any more. `test_also_if_that_launcher_passes_the_signal_on` restores that, with the old demand for both checkpoints. On that path the exit code remains unchecked. |
| MP4 | `test_a_strangers_messages_take_no_memory` is [no longer expected to fail](bugs/stranger-on-the-fabric.md), and runs on each provider. Its assertion is the same. Under a sanitizer, which holds on to freed memory, it only demands that the job succeeds | **Stricter.** The bound is the same in a release build, on one more provider. An expected failure demanded nothing under a sanitizer. The two newer tests of tagged messages and of connections lost their bound there too, and keep it in a release build. |
| ED5 | The simulator demanded that a job be over 30 s after a long cut during its start, even if the start had outlived the cut. In seed 2250882 the cut healed at 24.9 s, and the healthy job still had work at 30 s. Such a job may still fail only within the 30 s. If it has started everywhere since the cut healed and has not failed by then, it is checked like a job without a fault. `TrafficJob` can give each machine a prefix of its own, which no old test does | As strict, and no new excuse. A cut during the start never had to fail the job. Only the deadline for finishing its work is gone, and only if the start ended after the cut had healed and no other fatal fault came. The check for hangs takes its place 12 s later, and a failure after the 30 s is now a violation. The reviewer read it, and ran that seed and the 6,000 around it. |
| VV3 | `AFirewallThatCutsTrainsShortDoesNotHideADeadPath` is gone with [its fix](bugs/udp-rate-limit-hides-dead-path.md), and a test on a real network is expected to fail in its place. `AQueueWithNoRoomForALongPacketIsOnlyDelay` shares its body with a new test | **Looser, with the fix that it tested.** The late error is an open bug again, and the test on a real network demands it in time. The shared body keeps its delay of 15 ms and its assertions, and the new test adds a fast cable. A second reviewer ran the new test with `TEST_OPEN_BUGS=fail`: it fails for the right reason, as no machine has an error after 30 s. |
| NE1 | `test_it_may_also_if_there_is_much_output` is [no longer expected to fail](bugs/lent-input-waits-for-the-reader.md). It now waits as long as other tests do, and not 15 s, since the hang that it looks for has no end. Helpers in `nested.py` and `pmix.py` take an optional wrapper and variables | **Stricter.** The test must now pass, with the same input, output and assertions. The hang lasts until the test reads, so a longer wait cannot hide it. The helpers' defaults leave the old tests as they were. |
| LN7 | `test_two_cuts_catch_the_joins_answer_and_its_retries` is expected to fail and has moved to `make test-verdict`, since [its fix is undone](bugs/dropped-roster-mixes-a-series.md). Its body is unchanged | **Looser, with the fix that it tested.** The body is unchanged. VV5 has since made it binding again, but only in `make test-verdict`, which CI does not run. |
| BL1 | `write_all_before_reading` in `test_slurm_input.py` takes an optional patience and variables, and `associate_names.F90` has four more variants. No old test uses them | **As strict.** The defaults are the old patience and variables, and each new variant needs a macro that no old test sets. |
| VV4 | `NoFaultIsTimedAfterAFrameHasTakenFiveSeconds` demanded what `fault.congestion.Fatal.cut_too_long` forbids. It follows [the mended rule](bugs/draining-queue-hides-own-cut.md), under a new name. The test of a limit on UDP shares its body with a new one, and sets that limit once the job runs | **As strict for the mended rule, by reading.** The 13 s cut and the assertion are the same, and only the sign of a deep queue before them differs. `fault.congestion.Fatal.cut_too_long` holds the other side, and both pass. The test of a limit on UDP keeps its assertion, and is still expected to fail. |
| VV5 | `test_two_cuts_catch_the_joins_answer_and_its_retries` is [no longer expected to fail](bugs/short-cuts-hold-the-roster-up.md), and is skipped before Linux 6.15 | **Stricter** from Linux 6.15 on, where it must pass, and did. Its cuts and its assertion are unchanged. Before that it is skipped, and an expected failure demanded nothing. That fix has since been undone, and the test is expected to fail again, with the same body. |
| VV6 | `test_a_wrapper_cannot_hide_that_a_program_has_printed_to_a_dead_filter` had no filter at `MPI_Init`, so once only programs behind one [were guarded](bugs/dead-filter-kills-program-elsewhere.md) it tested a plain crash, and met [a known race](bugs/all-ranks-vanish-with-0.md) under `srun`. It now has a filter, and also demands the guard's line. Two tests that are expected to fail no longer showed their bugs: `..._leaves_at_once_cannot_hide_the_loss` gets a filter too, and the three jobs of `..._ends_between_two_looks` wait for different times | **Stricter about the filter, but looser about a crash. The old test was misnamed, not wrong.** The new one reaches the guard and demands its line. It passed under all four launchers, and gave 137 in 10 of 10 more runs under `srun`. But the old demand was fair: a job whose only rank dies behind a wrapper must not exit with 0. Under `srun` it did in 5 of 6 runs, and in 6 of 6 with SIGKILL, as at `1c29f27`. That case has since been given a test of its own, which is expected to fail. The other two keep their assertions, and each showed its bug in one run. |
| RL1 | `test_a_removed_count_costs_no_record_if_its_label_was_refused` was expected to fail. It is now `files.pointers.no_count_is_made_anew_if_its_label_was_refused`, which also demands the error and a clean close | **Stricter.** It has the same four ranks and faults. It demands the whole text and not its beginning, and it can now fail CI. It passes under ASan. |
| HS1 | The mode `quit` of `subject.c` makes the bare system call, since `_exit(0)` [is now corrected](bugs/all-ranks-vanish-with-0.md), so its tests still meet a rank that exits with 0. `test_ranks_that_exit_with_0_cannot_hide_a_failure` also tries `_exit(0)`. `test_a_wrapper_cannot_hide_the_crash_of_the_only_rank` and `test_and_a_program_that_leaves_at_once_cannot_hide_the_loss` are no longer expected to fail, and the first has moved to `test_slurm_keeper.py` | As strict. The bare call still gives every old test a rank that really exits with 0, and the others only demand more. |
| HS2 | `test_nor_another_launcher` and `test_a_second_program_is_refused_also_without_the_launchers_folder` are no longer expected to fail, and each tries one more case. The wrappers `CONTAINER` and `CLOSING_WRAPPER` have moved to `nested.py` | Stricter. Both keep their old case and assertions, and the wrappers are unchanged. |
| RL2 | `processes.send_signal` skips a `Pid` whose process [has ended](bugs/signal-hits-a-reused-id.md). `descendants`, the launch harness and `RecordedJob` return such ids, and the audit ignores a session whose leader is a stranger. No assertion has changed | **As strict, by reading.** A signal is left out only for a process that is dead or is another one. The audit passes over a session only if its leader lives and is not of that machine. `isolation` passes, and still finds a process that is left behind. |
| HS3 | `base64` is now [known](bugs/filter-fails-unnoticed.md), so its case is an ordinary test under a new name. `test_an_unknown_program_that_fails_with_code_1_is_no_success` runs a copy of it under another name, and is still expected to fail | Stricter. The old case must now pass, and the copy keeps the open one. |
| HS4 | `test_and_if_slurm_allows_no_further_step` and `test_nor_does_the_only_machine_of_a_job` are no longer expected to fail, and the second also demands its line. `instead_of_further_steps` has moved to `slurm.py`. `test_nor_does_one_that_ends_between_two_looks` is still expected to fail, and has 128 local nodes, since [it no longer showed its bug](bugs/clean-wrapper-runs-mpich-binary-alone.md) with one | **Stricter.** Both must now pass, with the same input and limits, and the helper's text is unchanged. The last has the same assertion on a larger job, and an expected failure demands nothing. |
| FT1 | In `test_fortran.py`, four calls that had to be refused must now compile and deliver the right data: a C pointer and `c_loc(x)` under `use mpi`, a string expression of 33 bytes, and `MPI_Iallreduce` of an expression, whose refusal is now demanded of `MPI_Allreduce_init`. The three refused calls of `associate_names.F90` now end a labelled loop, since [others are mended](bugs/fortran-compiler-hides-the-fault.md) | As strict. The right data is more than a refusal, and each refusal that remains is still demanded of another call. |
| FT2 | Six tests there are no longer expected to fail. Two of them, `a_section_of_a_pointer_to_a_component` and `nonblocking_under_mpif_h_without_our_wrapper`, demanded the right data, and now demand an error that names the call. `a_component_that_is_passed_to_a_procedure` makes its call from a subroutine. `deferred_strings.f90` also runs at `-O0`, and really makes its receive | Looser for `a_section_of_a_pointer_to_a_component`, whose call is legal; FT3 demands the right data again. The call of `nonblocking_under_mpif_h_without_our_wrapper` is one that the standard forbids, and the same error is demanded with the wrapper, so that is strict enough. The rest are as strict. |
| ON1 | `requests.cpp` refuses and counts allocations in `malloc` and `free`, since the library [no longer calls its `operator new`](bugs/programs-operator-new-on-our-threads.md). Under a sanitizer it does as before. No assertion has changed | **As strict, by reading.** Whatever `operator new` refused or counted, `malloc` now does, and it refuses the C library too. The release build and ASan each take their own branch, and the tests pass in both. |
| RL3 | `test_address_space_once_the_direct_paths_are_in_use` is no longer expected to fail. `e2e_footprint` also prints what a rank has taken since `MPI_Init` | **Stricter.** The limit is the same, its pattern still finds the total, and it can now fail CI. It passes. |
| JN1 | `miss_a_job_that_fails` in `test_series.py` waited for the cut-off machine's rank to start, but that machine may now [fail in the join](bugs/long-cut-joins-the-next-job.md). It demands that the machine fails, that nothing was printed, and now also that its next launch completes the others' job. The long cut is no longer expected to fail. The `Middleman` of `test_join.py` relays the join's new message together with the roster. `ASecondApplicationTakesNoSeat...` and the join's fuzzer do not take that message for an answer | As strict. The old test only looked for output for a second, and the new one also shows that the series is in step again. It no longer shows that a roster outlives its launcher, which the fix ends on purpose. `Middleman` still damages the roster, and the filters skip only the word of a seat. |
| JN2 | `test_two_cuts_catch_the_joins_answer_and_its_retries` and `test_three_cuts_leave_no_time_to_call_again` are [no longer expected to fail](bugs/short-cuts-hold-the-roster-up.md), and CI runs the first. Their bodies are unchanged | Stricter: the bodies are the same, and both passed. |
| FT3 | `a_section_of_a_pointer_to_a_component` and `such_a_section_in_a_program_of_mpichs` [demand the right data](bugs/fortran-right-sections-refused.md) in place of an error, and `pointer_sections.F90` has more cases and options. `an_optimised_expression_that_cannot_get_parentheses` hides its call by renaming it, since a call in a macro is now edited | As strict or stricter. The first two again demand what they did before FT2, the right data, and every older check of `pointer_sections.F90` remains. The renamed call must still be refused with the same message. |
| FT4 | `a_project_that_uses_findmpi` shares its unchanged build with [two new tests](bugs/findmpi-fails-under-a-path-with-spaces.md) | As strict. The project, its options and both assertions are the same, and it passes. |
| JN3 | `test_32_machines_start_over_250_kbit` is [no longer expected to fail](bugs/start-chokes-a-slow-cable.md), and shares its unchanged body with a new test over 200 kbit/s. `ColdNetwork` counts the bytes that a machine writes | Stricter: the body is the same, and must now pass. The counter changes no assertion. |
| JN4 | `test_machine_zero_may_come_back_after_a_loss_of_power` shares its first half with two new tests. Its machine 0 now also comes back with another keyring, as after a real reboot, so that [the note](bugs/restart-during-a-cut-loses-a-guest.md) cannot make it pass | As strict. The faults, their timing and the assertions are the same, and without the new keyring the note would hide a broken rule for reboots |
| AU1 | `test_the_collector_is_not_blamed_for_roots_that_are_cut_off` is [no longer expected to fail](bugs/cut-collector-gets-a-sender-blamed.md). Its body is unchanged | Stricter: the body is the same, and now must pass. It did in release and under ASan. It would also pass if the second root were named, which was cut off too |
| AU2 | `assert_only_delay` noted the births of a job's processes only after it had told the job to end. After a soak of 125,000 steps, reading the ids from the records takes about a minute, and one was then reported as left behind. We infer that it had passed to a stranger: the host gave ids out again within seconds, but the process was not seen. The births are now those noted while the job ran | As strict. With a stranger given an ended rank's id, the old form reports it and the new one passes. With a launcher that leaves before its job, the new one fails. Neither looks at the process that forwards output. So 96 short jobs ran under a subreaper, a third of them with one process frozen across the end, and none left any process. Nor did a second long soak, whose 34 processes were watched from outside. None of its ids was seen in use in the next two minutes, so the cause of the first failure is still inferred |
| AU3 | The audit's list of processes could end the whole pass with `ProcessLookupError`, if any process of the host ended while `glob` looked at its file. It now lists the folders, and reads each file where that error is ignored. No check has changed | As strict: the same files are read. Beside two loops that forked, the old listing failed 20 times in 167,054, and the new one never in 67,635 |
| AU4 | `scribbler` has a new target, `all-counters`, for [a new test](bugs/wiped-ring-looks-empty.md). Its other targets and their random numbers are unchanged | As strict, by reading: the new target draws no random number, and the others are untouched. |
| BM1 | `test_the_libraries_share_only_the_handling_of_exceptions` counts the classes that describe types, `dynamic_cast` and the `std::bad_` exceptions as part of that handling, and [demands that they are shared](bugs/llvm-programs-abort-on-an-error.md). Any import of an operator, a string or a stream still fails it | Looser only by the imports that the fix needs, and stricter in demanding one. The reviewer read both libraries' imports, and found none that calls `operator new`. A library that was linked without the hidden copy imports that operator, which the pattern does not let pass |
| BA1 | `start_with_its_end_held` in `test_filters.py` passes on optional streams. No old test gives any | As strict as before: without streams the command and its environment are the same, and no assertion has changed. |
| BN1 | `loads_a_plugin.c` takes a third case, [for `MPI_THREAD_FUNNELED`](bugs/funneled-rank-hangs-beside-a-constructor.md). The other two ask for the same levels as before | As strict. Both old cases get the same level and take the same path |
| LF1 | `test_a_long_cut_is_fatal_although_a_frame_comes_late` is now expected to fail, since the rule that made it pass [ended healthy jobs](bugs/burst-before-a-short-cut-kills.md) and was undone. `AnswersThatAreLostOnceAShortCutHasHealedDoNotDrawItOut` shares its way of dropping pongs with a new test | **The first is looser, and rightly so.** Its seed and body are unchanged, the bug is among the known issues, and the undone rule did more harm. The second is as strict as before. |
| KP1 | `test_slurm_keeper.py` is now `test_slurm_wrappers.py`, since the keeper [was taken out](bugs/traced-wrapper-fails-sound-job.md). Its first four tests are expected to fail, and their halves that still hold, a sound wrapper with threads and an honest one whose agent dies, are ordinary tests. `test_but_it_is_held_when_it_has_gone_back_to_waiting` demanded that a sound job's wrapper be traced, and is deleted. `test_the_agent_holds_the_wrapper_if_the_keeper_has_been_killed` has no keeper to kill, and a new name | Looser, by reading, and only as far as the undone fix demands: four tests of it are expected to fail, and one that demanded tracing is gone. Every half that still holds is kept, and two new tests forbid the tracing. |
| BJ1 | `subject.c` leaves out its `.preinit_array` entry when it is built as a shared library, which cannot have one. `launch.other_mpi` builds it so, and could not start. Programs keep the entry | As strict, by reading: the entry is left out only where the linker refuses it. |
| WL1 | The expected failure in `mpi.Files` for [a widened lock](bugs/widened-lock-hides-the-count.md) is gone. Its case, unchanged, is now the ordinary test `files.pointers.nor_if_the_folder_refused_its_label_too` | As strict, and stricter in that it must now pass. The case's body is unchanged, and it passed 111 runs of 111 beside a process that churned locks. |
| PR1 | `Starved.starve` takes the length of the starvation, for [a longer test](bugs/starved-agent-kills-job.md). Its default is the 16 s that it had | **Sound.** The default is the very expression that the sleep had, `OVER_THE_LIMIT + 3`, and the three older tests pass no length. Their rivals, quota and checks are untouched. Only the new test asks for 25 s. |
| FW1 | The five tests of `unmended_pointers.F90`, which is now `wrapped_buffers.F90`, and `such_a_build_is_mended_too` are [no longer expected to fail](bugs/fortran-polymorphic-array-loses-its-extension.md). The five keep their checks, have more, and are built with two other sets of options. `string_sections.F90` takes an optional lower bound, which no old test gives | As strict. The old checks are all there, and run under more interfaces and options. `-O1` has given way to `-O0` and `-O2`. |
| EX1 | Four tests are no longer expected to fail, and their bodies are unchanged: `test_a_handler_that_is_older_than_the_library_may_finalize`, `test_a_late_sigterm_ends_the_wait_of_local_nodes_for_a_stalled_reader`, `test_its_handlers_exceptions_are_freed_with_llvms_cxx_library`, and under PMI `test_nor_does_one_whose_wrapper_outlives_it`, whose body has moved into a method that it shares with its form for PMIx | As strict or stricter. The diffs only take the marks away, the moved body is the same line for line, and the form for PMIx still runs it. |
| KN1 | The body of `test_a_machine_that_has_missed_its_job_stays_out_of_the_next_after_a_reboot` is now shared with a test that runs [another job meanwhile](bugs/parallel-job-erases-a-guests-note.md). The old test runs the shell's `:` at that point | As strict, by reading: every check is kept, and `:` does nothing. Both tests pass. |
| FW2 | `an_associate_name_in_a_call_that_ends_a_loop` is [no longer expected to fail](bugs/fortran-compiler-hides-the-fault.md). Its body is unchanged | Stricter, since it must now pass. |
| EX2 | The new `test_even_if_it_is_collected_before_its_sentinel_looks` no longer demands that `mpiexec` collects the rank while its sentinel is stopped, which failed once under a sanitizer. It waits for the rank's end, and half a second more. It also passes over a process that ends while it is being looked at | As strict. Only a process that has gone is passed over. Rank 1 is stopped then, and the test still waits until it has found both that rank and its sentinel. A second reviewer found it looser, since a run in which the rank was not collected passed without testing the fix, and tightened it in BW1. |
| FX | `such_a_section_of_a_pointer_whose_name_has_subscripts_within_subscripts` is [no longer expected to fail](bugs/fortran-compiler-hides-the-fault.md). Its body is unchanged, and so is all but a comment of `edited_statements.F` | Stricter, since it must now pass. Neither program has another check than it had. |
| EX3 | `link_with_llvms_cxx_library` takes the parts to link, for [a new test](bugs/mixed-cxx-libraries-abort-on-an-error.md), and the subject's `first-at-quick-exit` takes an argument, for [another](bugs/quick-exit-correction-takes-a-code-back.md). The old tests give neither, and do what they did | As strict. The default links the same two parts in the same order, and without the argument the subject adds the same handler. No assertion has changed. |
| BW1 | `test_even_if_it_is_collected_before_its_sentinel_looks` repeats its job, up to five times, until `mpiexec` has collected the rank in time. Every run keeps all of the checks | Stricter. The first run is the old test, and a failure in any run fails it. It still passes if none of the five collects the rank in time. |
| BW2 | `launch.slurm_silence` took 380 s of its 600 s. Its own tests have moved to `test_slurm_lost_agent.py` and `test_slurm_second_fault.py`, and it keeps those of `hosted.Silence`. No test's body or limit has changed, and as before none runs under a sanitizer | As strict. The bodies and limits of the moved tests were compared, and are the same. |
| DP1 | `Middleman` in `test_join.py` knows one more fault, [a damaged first frame](bugs/damaged-call-passes-for-a-wrong-secret.md). No older test asks for it | As strict. The new branch is taken only for the new fault's name, and no assertion or limit has changed. The new test fails without the fix. |
| DP2 | `Middleman` also knows [a damaged length](bugs/damaged-length-stalls-the-join.md). No older test asks for it | As strict. The new branch is taken only for the new fault's name, and no assertion or limit has changed. By the framing in `secure_connection.cpp`, the flipped bit adds 65,536 to the second frame's length. The change was read, and not run. |
| RM1 | Removing a test's scratch folder passes over a file that has gone meanwhile. `launch.slurm_arrival` failed once after its 19 tests had passed, when an ending `slurmstepd` removed its own socket just then | As strict. No assertion or limit has changed. With files made to vanish just before their `unlink`, the old cleanup failed and the new one removed the whole folder. A forced permission error and a folder left with files in it still raised. The Slurm test was not run for this review. |

## Changes made since bd9037a

| | Change | Verdict |
|---|---|---|
| ST1 | `test_unruly.py` loses its three tests of a descriptor that is replaced just after its check, and its program opens 980 sockets after closing everything, and not 1,100. Reusing the library's numbers for sockets is [no longer provided for](bugs/descriptor-replaced-between-check-and-use.md). Files and eventfds still take all 1,100 | **Weaker, by a ruling.** The old tests were right, and two of the three passed. They guarded a case that is now a stated limit. A program that closes everything is still tested. |
| WI1 | The audit's client asked for a window as its example of a call that Sluice lacks. It now asks for a partitioned send | As strict. The same error class is demanded of a call that is still refused. |
| LA1 | `test_shortcuts.py` becomes `test_lanes.py`, since [lanes](lanes.md) replace shortcuts. Each fault of a datagram strikes the lanes' segments at the same rate. The test that short results stay with the agents gives way to one that ranks without cores have no lanes. A test of ranks that are stopped in a lane is new. `test_strangers.py` allows one UDP port, and not one for each rank | As strict. The rates are the same, and the share that must pass the agents by is the same or higher. A stranger can reach only a lane's opening, so forged records are left to the audit. |
| LA2 | The audit's `meddle` alters, loses and resets the lanes' segments, and no longer handles datagrams. Replayed and moved records are left to `lane_record_test.cpp`. `datagrams-*` become `lanes-*`, and `fragments-*` become `feeding-crowded-*` and `lanes-clock-*`, but for the six about cutting and merging fragments. A rank may hold a descriptor for each lane | Sound, but thinner. Every datagram used to meet a trick, and now about one segment in six does. A lane closes at the first bad record, so a higher rate would test nothing more. The checks of the answers are the same. No running job meets a replayed record, but the unit test shows that a tag holds only at its position. |
| LA3 | The simulator draws lanes in place of shortcuts, and its bound on the bytes that machines hold grows by twice the lanes' rings. Six planted bugs in lanes replace the three in shortcuts. `test_connections_are_bounded_and_follow_the_traffic` counts all TCP sockets, and so runs without lanes | As strict. The bound grows only by memory that is new, and only in seeds with lanes. P3 is checked at each write and at the drain. `hosted.py` also counts sockets, and so passes its large messages without lanes. |
| LA4 | `scribbler.cpp` struck the boards one page into the segment, which is now read-only, so the rank only faulted. It strikes the same offsets of the writable part, not counting the lanes' spots. Seeds and assertions are unchanged | Sound. The old aim was outdated, and the same seeds still strike 1,024 bytes of the boards. No test strikes the lanes' spots. |
| LD1 | The simulator's checker [counts a cut that heals from the last stalled frame that crosses it](bugs/long-cut-beside-a-stall-survived.md). The draws are unchanged | **Sound.** The old checker demanded a failure after a silence that was shorter than 11.5 s. The excuse needs a cut that heals, a frame that a stall held up and that was due in the cut's first heartbeat, and under 11.5 s both before and after that frame. A job that survives must still finish with the right results. One kept seed, 75849, no longer demands a failure. |
| LD2 | The expected failures of [the verdict's limits](limits-of-the-verdict.md) are deleted | No check is lost, since each of these passed whatever happened. They were not wrong about P6, though: the promise has been narrowed, and the limits say where. `@open_bug` itself is now stricter. |
| RU1 | `test_filters.py`, `test_misjudged.py` and `test_wrapped_signals.py` lose the tests of [guesses that rules have replaced](launcher-plain-rules.md). The class `Leftovers` tests the rules. Nested launchers below `mpiexec -pmi-port` are now expected to be refused | **Weaker, by a ruling.** We ran seven of the deleted tests on the new code. Three that used to pass now see exit code 0 after a filter has failed or been killed. In each, the wrapper's own shell collects the filter and drops its status. One sees 143 and not 0, for a monitor that a scheduler's SIGTERM kills. `Leftovers` is as strict for the rest, but no test now kills a leftover with SIGKILL or SIGHUP. We tried both, and the job fails. |
| RU2 | Tests that played a scheduler or a suspension by signalling the launcher's process group now signal each process, since [ranks have their own sessions](launcher-sessions.md) | As strict. The same processes get the signal, and the checks are the same. |
| RU3 | Two tests that kill the deputy now kill the last machine's agent, and not machine 1's | As strict. They kill whichever machine is the deputy. Two tests that kill machine 1 must now pass. |
| ST2 | Every harness with `--join` names its job, and the audit's client gets its folder as its working directory, since [commands must agree](naming-a-job.md). In `test_series.py` the next job has another name, or only the scheduler's; the tests of the keyring, and of a name that stands for the commands, have gone | As strict. A machine that missed its job must still stay out of the next, with two names and with one scheduler's job. One case is no longer tested: a series under one name, across a reboot of machine 0. |
| ST3 | `test_no_job_begins_with_a_machine_that_has_not_heard_of_its_seat` drops packets of over 95 bytes, and not 110. The word of a seat has become shorter, and passed the old filter. The greeting of 92 bytes still passes | As strict. The filter is tighter, so it makes the same fault, and the checks are the same. |
| ST4 | `ARankThatDoesNotReadKeepsItsPayloadsAndHoldsUpNoOther` plays one burst before it counts what is left in place again. The assertion is the same | **As strict,** by another reader: the count is the same, after one burst more |
| ST5 | `a_start_says_so_when_its_links_are_up_but_word_of_that_is_held_up` drops packets of over 170 bytes, and not 200. That word is now squeezed into 183, so it passed and the job simply started. The assertions are the same | **As strict,** by another reader: a tighter filter makes the same fault |
| ST4 | `test_a_machine_that_is_lost_before_its_first_link_is_named_in_time` must pass, and also demands that the line names the lost machine. The tests of a damaged length, of a firewall that resets the roster and of a batch job of one node must pass, unchanged | Stricter. |
| BU1 | `isendrecv.c` needs a send that waits for its receive, so its message has 400 kB and not 200, which may now be [copied](pushes.md). `subject.c` has a barrier after counting the bytes that TCP has brought, since a push does not wait for its receive. The unit tests' connection takes 2,000 bytes and not 1,000, since headers have grown. The simulator draws the limits of pushes and of the data in flight, and `bulk_fuzzer` plays half its games with pushes | As strict. The standard never promised that such a send waits. The barrier only orders the count before the message, and 2 MiB must still come by TCP. An old seed keeps its faults, but the new draws change its RDMA and its UDP between agents. So a kept seed may no longer reach its bug. |
| RU4 | Tests that lose a machine or an agent expect exit code 75, and not 1 | Stricter, since 75 also says what kind of failure it was. |
| RU5 | With [one front](launcher-one-front.md), the tests of Slurm's further steps are gone, and the rest allow only one step. `test_slurm_frozen.py` stops the keeper as well as the agent, and holds machine 0 back with a process that a rank has left, since it no longer writes the report. A stalled reader is now tested to lose nothing, and not to let srun end | As strict. With only the agent stopped, as in the old test, the job fails with 75 after 16 s. The expected failure for [input behind 300 MB of unread output](bugs/lent-input-waits-without-a-step.md) was deleted, and **it still fails** on the new code. That caller would also wait for ever on a plain pipe, so the case is outside and not fixed. |
| ST5 | Six tests that were expected to fail have gone with their rulings: four of wrappers that drop their status under `srun`, one of a script that fails before its program, and one of a task that ends before it. Three others must now pass, of ranks that vanish, of an old report under PMIx and of a program's `malloc`. Under PMIx a running job has exactly one bridge for each machine, and not none, since [the agent keeps its connection](bugs/all-ranks-vanish-with-0.md) | No check is lost, since the six passed whatever happened. The rest is stricter. The count of bridges is still exact. |
| ST6 | `requests.cpp` and `collectives_without_memory.c` also stand in for `__libc_malloc` and its kin, which [the library now calls](bugs/programs-malloc-on-our-threads.md). Otherwise no allocation of its would fail. Their checks are the same. `own_malloc.c` also exchanges messages, and excuses a call by the loader if the program's only thread waits throughout it in the call that starts the new thread | As strict. `own_malloc.c` could not fail before, and its excuse covers only the loader. |
| RV1 | `test_stages.py` and `test_wrapped_signals.py` no longer end a wrapper's helper with SIGKILL. The launch harness sets `SLUICE_NO_MPI` for any command without `subject` | The review added this row. Their own checks are the same. The first change shows a price of the rules: a monitor that is ended with `kill -9` fails a healthy job. |
| PO1 | `sluice run` now [sets `LD_AUDIT`](other-systems.md). So programs with an `RPATH`, or without `LD_LIBRARY_PATH`, must give right sums where they had to be refused. The tests of those refusals, and of a library of another build, now also unset that variable | As strict. The refusals are still demanded wherever MPICH can still be loaded, and right sums elsewhere. |
| PO2 | libfabric's `test_under_another_launcher` no longer compares the handler of SIGUSR1, which the library now takes under MPICH's `mpiexec`. `test_takes_no_signals` still compares all | Sound. The library's own handler is documented, and only that signal under that launcher is left out. |
| RU6 | The two new simulators of restarts had their models of a keeper corrected three times after a seed failed; [the journal](launcher-restarts.md) has each | Sound, going by the journal's account, since the old models were never committed. In real jobs a dead keeper's agent does fail the job at once. The model now relies on the sweeper, so it does not cover frozen ranks whose sweeper was killed too. |
| RU7 | In `test_restarts.py`, the new test that kills all of our processes on a host first failed on the rank's detached helper, which nobody was left to end. It now kills that itself. `test_report_file.py` waits for machine 0's agent to leave, and not for the report. `processes.sleeper_with_id` leads a process group | Sound. Nothing of ours is left to end that helper, and the rank itself must still be gone before the restart. The other two changes keep their checks. |
| CO1 | The simulator found the planted `offer_evicted_by_polling` in about one seed of 10,000, and at one commit in none of its 20,000. Where the cache of patterns is small, programs now often poll more absent tags than it holds, and 30 of 16,346 seeds find it. The simulator also draws ample credit, which its bound on held bytes counts in place of the standing credit where it is larger, and retires idle channels | The new polling is stricter. The bound is **right, but looser than needed.** The documented sum rose from 24 to 30 MiB. A machine that gives ample credit lends only half as much, but the bound still allows a whole loan beside it. |
| CO2 | The unit tests of lending run without ample credit, which has tests of its own. Two tests of the guess from a flow's last burst went with that guess | As strict. Lending is still tested at its old limits, and the guess is no longer in the product. |
| RV2 | A simulated rank leaves a clear-to-send within its machine unhurried at first | The review added this row. As strict. Fewer packets wake their receiver at once, and no check has changed. |
| LD3 | `test_a_job_runs_without_automatic_cleanup` demanded exit code 0 of MPICH 5's `mpiexec` on five hosts. That launcher writes to a proxy that has left and dies of SIGPIPE: in 3 of 8 jobs with MPICH's own library, and 4 of 8 with ours. The case of five hosts now checks each rank's own output and exit code, and allows that one death of the launcher | The old test was wrong to demand 0 of that launcher, which died in 1 of our 6 runs with every rank's result right. The new one is **stricter for each rank, but looser in two ways.** It no longer demands that `mpiexec`'s stderr is empty, though it was in all 6. And its ranks inherit an ignored SIGUSR1, so they no longer rely on the library to survive that signal, as those of the case on one host still do. The job has five ranks on two hosts. The check of stderr has since been put back. |
| LD4 | Three faults of rigs, with no check changed. The simulator aborted when a rank died in a lane inside a collective (seed 62649), and overflowed its stack under ASan (seed 1969). `requests.cpp` replaced `delete[]` but not the `new[]` that does not throw | Sound, and as strict. The simulator catches only its own exception, so a real `bad_alloc` still ends the run. Its coroutines run in the same order. The added `new[]` is counted, and can be made to fail, like the others. Both seeds pass in a release build; we did not repeat them under ASan. |
| LA5 | The simulator's freezes in a lane skip the gaps between repeated outages | **Sound.** Without the rule, 3 of the first 700,000 seeds fail: 279928, 635616 and 643694. In each, freezes fill nearly the whole gap between two pauses, so a rank stands still for over 15 s and the job rightly fails. The rule is wider than needed, since it also skips the outages themselves, on every machine, and cuts as well as pauses. That hides no failure in those seeds. No check has changed. |
| RV3 | `fault.large_messages.OnlyDelay.resets` failed once under ASan, with right answers but no connection counted as lost. The test is unchanged, and a sender now counts a connection that is lost under a push | The review added this row. **A fair fix.** The report missed a loss that it is documented to count, and a unit test now demands it. Nothing shows that this caused that failure, though: the test still needs a reset to meet a message by chance. Both ends may now count one loss, so three can satisfy `test_corruption`'s demand for five. |
| LD5 | The `signals` scene of `tests/libfabric` demanded that `MPI_Init` leave every handler alone. The library now takes an unhandled SIGSEGV, to name the call with a bad buffer. The scene allows that only if the handler lies in our library and there was none before | **Sound, and as strict about libfabric.** The old test was outdated by the requirement that an unreadable buffer end the job with a line that names the rank and the call. A handler that libfabric or a provider leaves, on SIGSEGV too, lies outside our library and still fails the scene. Ours cannot hide it, since it replaces only the default action. The checks of the other signals and of the thread masks are unchanged. We read the code and did not run it. |
| LD6 | `connections.cpp` closes and reopens every descriptor on purpose. TSan reported that as a race with the `epoll_wait` of the watcher, which now wakes every few milliseconds. That program alone suppresses reports whose access is that call. No assertion has changed | The test was wrong under TSan, and its assertions are as strict. By reading, the suppression covers every scene of that program, where it would also hide a close by the library that races with that call. |
| MN1 | `make endurance` compared a step's time with the same job's earlier one, and failed on a host whose load had risen. The job now takes turns with a fresh one, under the same limit of 1.5 ([endurance.md](endurance.md#the-run)). Its check of descriptors became stricter, and it now also demands that lanes, connections and recoveries are still in use at the end | **Sound, and as strict on balance.** The old measure was wrong on a shared host, and the limit and seed are unchanged. The new one also sees a slowing in the first third, which the old did not. It no longer sees one that a fresh job shares, as from something left in the kernel, or one that a pause of seconds cures. The check of descriptors is stricter. An earlier commit also dropped the demand for a recovery in every window: the last third now needs a tenth of the second's. We read the code and did not run it. |
| EG1 | The simulator's bound on held bytes counts half a loan beside ample credit (CO1). Its freezes in a lane skip only the gaps between pauses, and only on the paused machine (LA5) | **Stricter.** The bound is never larger than before, and `inflows.cpp` does halve the loan. A freeze is skipped in fewer cases, and no check has changed. |
| EG2 | `bulk_connections_lost` is the larger of the senders' and the receivers' counts, and no longer their sum, so `test_corruption` again needs five connections (RV3). The unit test of a reset under a push reads that figure | **Stricter** for the fault test, since one loss no longer counts twice. The unit test is as strict, and a new one shows the double count. The figure is now a lower bound: losses that only a sender sees do not add to those that only a receiver sees. |
| EG3 | The ranks of MPICH 5's test on several hosts get SIGUSR1's default action back (LD3). TSan's suppression holds only in the two tests that replace the descriptors (LD6). Naming the replacing function was narrower still, but TSan lost its stack in one run of three. The old pattern `^epoll_wait$` never matched the interceptor's name, so that test failed in about one run of six. The audit gains `lanes-meddled-always`, in which every segment meets a trick, and `lanes-replayed`, in which a running job gets segments twice (LA2) | **Stricter** for SIGUSR1 and for the audit; both new scenarios kept their promises when we ran them. The suppression holds in fewer tests, but it now matches, so in those two it does hide any race whose access is `epoll_wait`. That is what LD6 had accepted. |
| EG4 | `run_job` no longer takes a process that is older than its job for one that the job has left. Its list of earlier processes missed an orphan in 17 of 400 tries while the parent was dying, as the sweeper of a killed machine is in `fault.collectives.Fatal.machine_killed` | **As strict.** It leaves out only processes that began before the launcher, which the job cannot have started. One of the same clock tick still counts. |
| EG5 | The tests of a sentinel that misses an `execv` and of a helper with the program's id were expected to fail, and must now pass. The first runs under all four launchers, so it demands no line of ours where it demanded an empty standard error. The second's wrapper now collects the helper that it kills, which would otherwise fail the job as an orphan | **Stricter,** since both must now pass, and the first under four launchers. It would no longer notice a line on standard error that lacks `sluice:`. The second demands the same exit code and checkpoint, and passed when we ran it. |
| CO3 | The new `DifferentShares.AreNoticedByEveryRankOfASmallTeam` failed when [short reduce-scatters went back to the tree](collectives-between-machines.md#where-it-stands). It now sets `short_bytes`, so that its vectors still halve. Its assertions are the same | **Narrower than its first form, but no check of `ab0227f3` is lost.** The first form demanded more of short vectors than the documents promise. In real jobs with unequal shares, short ones too, every rank that had a share got an error. |
| CA1 | `AShortAllreduceOnFourMachinesHasNoRankSendToTwoOfThem` lost its assertion that no rank sends to two machines, and that part of its name. It had not failed: the couriers that it described were [removed](bulletins.md#between-machines) | **Looser, and rightly so.** The assertion described a mechanism that is gone, and no promise. The count of messages between machines stays exact. |
| LT1 | A rank now has a lane of its own, up to four. So with the eight ranks of `ranks_that_are_stopped_in_a_lane_hold_up_no_other` no stopped rank sent on the lane of the pair that must go on. The test then failed once, with all steps in time but only 9 lanes closed, where it demands over 10 as proof that it has met its case. It now has ten ranks, so that one on each machine shares that lane, as before. The simulator draws how many lanes two machines may have, so that its ranks still share them | **As strict.** The load was changed after a failure, but the old one no longer met its case: with four lanes, only a fifth rank shares the first one's. Limits, pauses, seed and checks are the same, and more ranks are stopped. It passed when we ran it. Hosts with 8 or 9 cores no longer run it. |
| LT2 | The long spin went from 2 to 4 ms. So that ranks still fall asleep in them, the pauses of `wakeups.cpp` reach 5 ms and not 3, and those of the scene `sleepers` last 5 ms and not 2 | **As strict.** With the old pauses a rank would seldom have fallen asleep, so the tests would have passed without meeting their case. A given end of a spin is now met by three fifths as many pauses. |
| HA1 | `LockKind::kSharedAhead` is gone, since a reader now queues and then asks to pass. The simulator's readers send `kJumpQueue` after half of their queued requests, where half used to ask with that kind. The unit test of `LockWord` makes the same two checks through `try_lock_for_queue`. No check or limit has changed | **As strict.** The same two states of the word are checked, and the simulator's readers pass as often as before. They ask only once, so the repeated asking during a pause is tested only by `mpi.windows`. |
| CL1 | The simulator's check that no address leaves a machine reads the first word of a request-to-send's payload, which may now [enclose data](calls-in-a-node.md#synchronous-sends) behind that word. It had not failed | **As strict.** The same word meets the same bound. What follows it must be the message's data, which the receive's check compares. |
| MV2 | Two unit tests of `WaitHistory` now lose four time slices where they lost one, since [one no longer counts for 2 s](stolen-time.md). Their assertions are the same, and a new test covers single losses | **Sound.** The old tests described a rule that was changed on purpose, and no promise. None now demands that a single lost slice counts at all. |
| SI1 | Under a sanitizer, the tests of losses with `--restarts` run an `rtm` whose `wavefield.cpp` is not sanitized, apart from `restarts.Losses.a_killed_rank`. They reserve two processors and not four. Their faults, limits and checks are the same, and none had failed ([time-of-the-tests.md](time-of-the-tests.md)) | **As strict for Sluice,** which is still sanitized throughout. The new program's name broke `join_restarts.Losses.a_killed_rank`, which finds a rank by it. The program was then renamed, and the test was left alone. We read this and did not run it. |
| SI2 | A planted bug's run ends after the first complaint that its test demands, and not after 30 failures. `make test` runs the tests that mostly wait in a second ctest, and ASan's that need the whole machine before its others | **As strict.** The same complaint must come within the same seeds, and the three ctests together still select every test. A crash of a planted build after its first complaint is no longer seen. Tests with time limits now meet more load. |
| SI3 | The simulator's check that no receive overtakes another walks the earlier receives by number, where it walked all taken messages and skipped the later receives | **As strict.** A receive takes at most one message, so the new walk visits exactly the pairs that the old one did not skip. |
| DL2 | `an_alert_that_is_held_on_its_way_is_no_machines_stall` failed in 4 of 4 runs, after the collectives of small teams had changed. It cuts the collector off from both roots to hold its alert. But the job began with a barrier, and a stopped machine acknowledges to all that it has heard from, who then stop the roots. So the alert took 4 ms, and the report rightly named the link that held the drain. This one job now starts without the barrier, and so the test moved to the class `Blame`. The cut, times, bursts and assertion are the same | **The old test was wrong, and the new one is as strict.** It took for granted that no other way carries the stop, which nothing promises. If the alert gets through again, the assertion fails again, so it cannot pass without meeting its case. All other jobs keep their barrier. It passed when we ran it. |
| DL1 | The fake wire and sockets of `stand_in_test.cpp` moved to `quiet_lanes.h`, which the new `lane_keeper_test.cpp` shares. It had not failed, and no case or check has changed | **As strict.** The fakes give the same answers, with the same limits. |
| LT3 | `ranks_that_are_stopped_in_a_lane_hold_up_no_other` failed at 13b486bd, with all steps in time but 1 lane closed, where it demands over 10 as proof that it has met its case. Two runs to look into it passed. As in LT1, no stopped rank sent on the pair's lane any more, since two machines now have [a lane for each rank](small-exchanges.md). The job now has six more machines of one idle rank, which brings back four lanes, and `mpiexec` starts it for the uneven layout. Two runs closed 132 and 156. Limits, pauses, seed and checks are the same. The old layout stays as a second test, without that proof | **As strict.** The layout was changed after a failure, but the old one no longer met its case, and its proof said so. The same eight ranks are stopped for the same times, and over 10 lanes must still close. The old layout keeps all its other checks. It passed when we ran it, beside the CI. Hosts with 10 to 15 cores run only the second test. |
| RV4 | A simulated rank now polls a lane's socket by its level, and looks up to 48 times in a spin, since [real ones do](small-exchanges.md). The simulator's heap of events and its filling of payloads became cheaper. No check has changed | The review added this row. **As strict.** The model follows the product, and the agent still gets each arrival only once. The heap keeps its order, and the payloads their bytes. But a spin draws more numbers, so a kept seed with lanes may take another course. The simulator has no peeking, no halos that are left in sockets, and no chain of wake-ups, so only real processes test those. |
| FE1 | The planted bug `overflowed_machine_excused` follows a variable's new name, since [a freeze no longer excuses a cut](bugs/freeze-excuses-a-cut.md). It drops the same condition, and must draw the same complaint | **As strict.** Only the name differs. |
| LK1 | `launch.nested` failed under ASan when [the leak checker crashed](bugs/leak-checker-crashes-at-exit.md). Every sanitized program now has `intercept_tls_get_addr=0`, and leak checking stays on. Open MPI's `mpirun` gets the same `TMPDIR` by its absolute name. No assertion has changed | **As strict.** The crash was the sanitizer's. The option can only leave memory unscanned, which would report more leaks and not fewer, and `isolation.leak_check_fails` shows that a leak is found. |
| LK2 | `test_a_stopped_agent_ends_though_the_launcher_has_killed_its_ranks` has lost its mark of an open bug, [which is fixed](bugs/stopped-agent-outlives-its-ranks.md). Its body is the same | **Stricter.** It must now pass. |
| PC1 | `skipped_large_start` now runs its case three times, and `test_different_orders` begins with one more set of large collectives. Neither had failed. A communicator's first four persistent collectives [draw no ticket](survey-fourth-pass.md#persistent-collectives), so the first would no longer have met its case | **As strict.** No check or limit has changed. The third run draws tickets, as the only one did, and the test of 48 large ones keeps its bound on memory. |
| KA1 | The unit test `ACutOfAnIdlePathIsFatalWithinThirtySecondsOfItsStart` came with dd810c93 and went with [its rule](rare-seeds.md#the-second-search), as did a higher count of keep-alives in `AnIdleLinkHoldsNoBuffersAndOnlyKeepsItsPathWarm`. The first four lines of `OldFramesDoNotKeepAStartingLinkFromAskingBetweenCuts` became a function, unchanged | **As strict as before that commit,** whose promise has been withdrawn with its rule. The limits again say that such an error can take over 30 s. The rule [ended healthy jobs](promises-checked.md#the-check-after-the-last-fixes). |
| FE2 | In `lane_keeper_test.cpp` the fake sockets now count resets and always claim bytes in flight, and a host of `TestCluster` can tell a test of its stops. Two new cases need that. The old cases send nothing on their lanes, and are unchanged | **As strict.** A lane is asked about bytes in flight only if it has sent some that are unacknowledged. |
| MC1 | A rank may now have [26 connections each way](more-connections.md), and not 12. `e2e.footprint.threads_and_descriptors` failed at 35 descriptors, as it had to. Its large job's limit goes from 33 to 57, which is the new 52 and the documented 5, and it runs 28 ranks in place of 16, so that they still use up their connections. `connections_are_bounded_and_follow_the_traffic` allows 52 sockets for 24, and likewise keeps two more peers than fit | **As strict against a bound that is higher,** as the changelog says. The large job has no slack where it had four descriptors, and each rank must still get 16 MiB directly. The first form also loosened the job of three ranks, which has its 33 again. |
| MC2 | `writers_wait_for_room_on_a_machine_with_over_64_ranks` hung once on a loaded host, with ranks 0 to 2 in round 6 and the next ranks in round 7. The filler stopped rank 0 after 20 ms, whether or not that had ended the last round's broadcast. The waiter, which alone continues it, was still waiting for that end. The filler now waits for it too. Rounds, pauses and the limit are the same | **As strict.** The test deadlocked itself, outside MPI. The new wait comes before the inbox is filled and makes no call, so it can hide no lost wake-up. |
| MC3 | `AHelperLeavesALaneToTheRankThatIsWatchingIt` demanded that a helper take a lane as soon as its reader's wait ends. It now demands that it does not, and that it does within 64 sweeps | **As strict against the new rule.** Both sides of it are exact. |
| MC4 | A simulated rank no longer draws whether it reads a lane without a poll, since real ones never do | **As strict.** No check has changed, and a seed draws the same faults. But seeds with lanes take another course, and we did not try whether those that tests name would still fail without their fixes. |
| SM1 | Simulator seed 72824666 failed because [port scans delayed its start by a second](promises-checked.md), and the checker excused nothing for strangers. It now excuses 1 s, but only when a machine that strangers have visited closes a real dial to make room in its lobby. No seed takes another course | **Sound, and narrow.** The old check was wrong, since a dial that is pushed out may cost time. The only close during an accept is that of a full lobby, and a stranger's own connection excuses nothing. The excuse moves only the two clocks for hangs, by 1 s, and no deadline for an error. The seed passes, but no test names it. |
| SM2 | Seed 73774218 hung because a simulated rank that computes did not advance its nonblocking collectives, as a real one does. It now does so before computing for 40 ms or more, if its inbox holds a packet that is not quiet. The real rank waits 2 ms at most. No check has changed | **As strict.** The model was wrong: a real rank with `has_tasks` is woken by any packet that is not quiet. The simulated one is woken only once, as it begins to compute, so it gets no wake-up that a real one lacks. Packets that come later still do not wake it, so the simulator checks only a part of C3. The seed passes, but no test names it. |
| HF1 | `test_large.WithinAMachine` had never been registered with CTest, and now is. No check has changed | **Stricter.** The test now runs, and its file is the same. |
| HF2 | The fake port of `scripted_endpoint.h` can now refuse packets, that of `side.h` counts the bytes that it fills, and the network of `flight_limit_test.cpp` can share least flights. New cases need that. None had failed | The review added this row. **As strict.** The old cases use none of it, and no check has changed. The cases for reading halos past the caches came and went with that code. |

## Changes made since bed7af62

| | Change | Verdict |
|---|---|---|
| NR1 | `regrouping_test.cpp`: the model's ranks die at `lease_end` | **Sound.** It follows the product's lease. The checks are unchanged, and the planted grace still outlasts the lease. |
| NR2 | `coordinator_test.cpp`: the quiet port is shared | **Sound.** No assertion changed. |
| NR3 | `test_restarts.py` no longer kills a rank's detached helper | **Stricter.** The product must now end it. |
| NR4 | `long_restarts.py` allows a frozen rank no late step | **Stricter.** |
| NR5 | Two tests of repeated input write to a file, and not to the standard output | **As strict about the input.** The old form demanded repeated output. |
| NR6 | `test_ssh.py`: the report of a job that finishes without its front has code 1 | **Sound.** Nobody knows that its output arrived. The text is checked, so the job must still finish. |
| NR7 | Under other launchers, five checks ask for `finalized`, and not for exit code 0 | **Sound.** The launcher's own code is still checked in each. |
| NR8 | `open_bug` skips when the bug does not show, and under sanitizers | **Looser about marks, not about promises.** A stale mark fails only with `TEST_OPEN_BUGS_MUST_SHOW=1`. Other failures still fail, but sanitizers no longer see these tests. |
| NR9 | `mpi/communicators.c`: a grid of no dimensions goes to every rank | **Sound, and stricter.** The old test demanded MPICH's departure from the standard. The new one also checks the number of dimensions. |
| NR10 | `collective_leftovers.c`: a large start is refused for a missing buffer, and no longer for a null request | **Sound.** A null request now counts against every persistent collective, so the old test's demand that the other one succeed conflicts with the fix. The same checks remain, and `out_of_step.c` has the null request. |
| NR11 | `collective_leftovers.c`: rank 3 leaves a broadcast out, instead of making it on `MPI_COMM_NULL` | **Sound, and needed.** With that call the error would now come from the log of stray calls, and the root's stamp would go untested. |
| NR12 | `collectives_without_memory.c`: scratch space is known by its size | **As strict today, but brittle.** Every block of `BlockPool` is a power of two of at least 64, so all are still refused. Nothing asserts that any was, so another layout would leave the test passing and empty. The old form had no such check either. |
| NR13 | `test_mpifort.py`: only a source that hands MPI no copy must give gfortran's own object | **Narrower, and sound.** The old test forbade the options that reveal lost buffers. Its source with pointers is no longer compared. A new test runs a case that an added option would spoil. |
| NR14 | `endpoint_fuzzer.cpp`: `stamp` becomes `low_stamp` | **As strict.** It changes the same 16 bits as before, though not the 8 new ones. |
| NR15 | `sim/program/windows.cpp`: waits for `may_go_on` | **Sound.** It follows the interface, and no check changes. |
| NR16 | `faulty_file_system.c` ignores the sync of a folder outside the test's own | **Sound.** The folders above are now synced too, and those inside still get their faults. |
| NR17 | `test_series.py`: a scheduler's job id is refused as a name, and a missed job is tried within a step of Slurm | **Sound.** The old test demanded a name that lets a series mix. The fault and its checks are unchanged. |
| NR18 | `test_launch_lines.py`: the second program names another host, and not `localhost` | **Sound.** The old line is now legal, and `test_placement.py` runs it. Neither form tried a `-host` for the later program alone, which was a bug. |
| NR19 | `test_output.py`: the test of prompts gets an open input in place of `/dev/null` | **As strict about prompts.** An unfinished line is no longer shown once the input has ended, and the manual says so. |
| NR20 | `test_restarts.py` and `test_join_restarts.py` record the repeated input in a file | **As strict about the input.** The first did not need it, since its lines differ from attempt to attempt. It no longer checks that such lines all arrive. |
| NR21 | `test_slow_files.py` asks for `finalized`, and not for exit code 0 | **Sound.** `assert_sums` still checks the launcher's code. |
| NR22 | `stand_in_driver.c` puts plain copies off, and fails a wait only on a stream that has work | **Stricter about order, and sound.** Every copy of Sluice's still fails when the test asks for that. |
| NR23 | The test that an alltoall's memory is bounded is skipped under ThreadSanitizer, where it grew by 42 MiB against a bound of 40 | **Sound.** That is the sanitizer's own memory, and the presets leave out the other tests of memory there too. It still runs in the other two builds. |
| NR24 | `launch.slurm_dead_spare` left a `slurmstepd` behind. Its clean-up now kills the stopped `slurmd`, and no longer wakes it | **As strict.** Its assertion had passed, and is unchanged. |
| NR25 | `hosted.py` and `test_newer_mpich.py` ask the report for `finalized`, and not for exit code 0 | **Sound.** Only a job without a failure gets that field, and each test still checks the launcher's code. |
| NR26 | `test_ssh.py`: a job that finishes without its front reports code 1 | **Sound.** The cause's text is checked too, so the ranks must still finish. |
| NR27 | `test_slurm_shutdown.py` signals the agent and then the rank, where it signalled all of the task's processes | **Stricter in its verdict, narrower in its fault.** It demands 75, the checkpoint and the report. One run under PMIx that signalled all of the job's processes on a node also gave 75. |
| NR28 | Three tests of `sluice check` demanded exit code 0 from machine 1, and now demand machine 0's | **Stricter.** The old form demanded [the bug](bugs/check-exits-0-on-machine-1.md). |
| NR29 | Nine tests of real jobs moved from `test_open_verdict.py` to `LongChains` and `LongUnwatchedFaults`, without their marks | **Stricter, but out of CI.** Their faults, times and checks are the same. Only `make test-verdict` runs them, so CI checks these fixes by unit tests and the simulator alone. |
| NR30 | Three seeds of an idle path's cut moved to `Simulated` | **Stricter.** They must now pass. |
| NR31 | The open tests of a chain and of a dead path got blocked UDP and a second slow path | **Sound.** They show what is still open, and row 1 keeps the old forms. |
| NR32 | `test_counts_a_short_cut_that_a_freeze_follows` was deleted | **Too loose; restored.** Only a unit test showed the fix. It is back unchanged, without its mark, in `make test-verdict`. |
| NR33 | `delivery_test.cpp`: 8 keep-alives in a minute, not 5 | **Sound.** It follows the interval of 7 s, and is still exact. |
| NR34 | `liveness_test.cpp`: a cut idle link is lost after 27.5 s, and no longer outlives 100 s | **Sound.** The old form demanded the bug, and a second test keeps its other checks. |
| NR35 | `APathThatWasCutWhileNobodyNeededItStillHasTimeForAShortFault` uses a standing link only below 17 s of idleness | **Sound.** The cases left out are single cuts of 26.5 s or more, which P6 calls fatal. |
| NR36 | `ColdNetwork` can pass datagrams, cut a path and pause a host; `RunningJob` moved there | **Sound.** All are off by default, and no assertion changed. |
| NR37 | `test_silence_limit.py`: the pause that the line names may be as long as the test measured | **Sound.** The lower bound rose from 10 to 12 s, and the upper grows only with the real pause. |
| NR38 | With the smooth start undone, `SmoothStart.*` is gone, and the test of a dead path of NR29 and NR31 is open again in its old form | **Sound.** The mechanism is gone, and the bug has its expected failure. |
| NR39 | `test_silence_limit.py` compares the reported length of a suspension with the one that the test made, where it asked for a first digit of 1 | **As strict.** The old form passed 10 to 19.9 s, and also 1.5 or 150. The new one demands at least 12 s, and over 19.9 s only up to 2 s more than the measured pause. The fault, the code and the single line are unchanged. |
| NR40 | `files/faults/torn.c` keeps `.*.atomic*` and not only `.data.atomic*`, and has eight more cases. `test_torn_files.py` loses three marks of open bugs; its step `wait` no longer syncs | **Stricter.** The wider pattern keeps the new signpost, as a death would. The reader is now checked both before and after a sync. The test of a renamed file is skipped where inode numbers are not relied on. We read this and did not run it. |
| NR41 | `test_attaching_a_copy_ends_the_job` no longer covers `MPI_Buffer_attach` and `MPI_Comm_attach_buffer`, and the open bug's test of an unused attached buffer is gone | **As strict.** Those calls now work. `DiscardedMemory` demands right messages, untouched freed memory, and the job's end if a message lies in the buffer, and has the unused buffer. With our wrapper it builds at `-O1` only, where the old test had `-O0` and `-O2`. We read this and did not run it. |
| NR42 | The open bug's test of callers at libfabric's `sockets` provider became a test that the provider is refused without `,trusted`. The tests of verbs add that word | **Sound for the default.** With `,trusted` a stranger can still do that harm, as the manual says, and no test shows it any more. We saw the refusal for `sockets` and `udp`, and read the rest. |
| NR43 | `two_roots.c` was rewritten for more calls, and an error in the later barrier no longer counts. `test_broadcast_of_lengths_with_one_stamp` adds 16,777,213 and not 65,521. The checks of floating point also cover `MPI_Wtime` | **Stricter on balance.** The new length suits a stamp of 24 bits. The control with one root no longer checks the value that arrives, which the tests of collectives do. We read this and did not run it. |
| NR44 | `a_long_nonblocking_sum_goes_on_while_a_rank_computes` loses its mark, passes if one of eight runs is good, and skips on a busy host | **Weak.** The limit is the same, and the bug stalled 31 steps of 40, so a lucky run is unlikely. But at a load of over half the cores it cannot fail, so a full suite will seldom catch the bug's return. We read this and did not run it. |
| NR45 | `status_shows_a_reader_that_pauses_for_a_waiting_writer` loses its mark, and polls the status in place of one look | **Slightly looser.** It still fails on the bug's own symptom. But it no longer checks the exit code of `sluice status`, so a status that fails or has other words gives a skip. We read this and did not run it. |
| NR46 | The test of a constructor that waits for `MPI_Init` has an alarm of 100 s and not 5, and also runs under `sluice run`. The mark moves to a new test with libfabric | **As strict.** The bug was a hang without end. Our own programs of that kind took 1.1 s under `sluice run` and 2.1 s under `mpiexec`. |
| NR47 | `on_an_overlay_a_note_is_about_the_file_and_not_its_name` now plays ZFS. The overlay's half became the test of an open bug | **Sound.** The fix was undone for overlays, where it let half a write be read, and the bug is open again. We saw both on a real overlay. |
| NR48 | Tests of Fortran lose the marks of six bugs: three in place, and `UnrelatedPointers` rewritten. Those of a chain of two procedures and of `-flto` leave `OpenBugs` for `AcrossSources`. The open test of `select rank` moves into a module, which is the case still open | **As strict.** Each now demands a right answer or a refusal, in more forms. We read this and did not run it. |
| NR49 | `test_repeated_input.py`: three tests that demanded a filter's results once, with exit code 0, now demand them twice, with 1 and a line (d1881047) | **As strict about false successes, but the promise is weaker:** such a filter no longer survives a restart. All their ranks print alike or nothing, so they miss another-ranks-line-hides-a-repeat. The test of three attempts now counts the lines and no longer compares them. |
| NR50 | The test of a repeat beyond 64 MiB is deleted (d1881047) | **Its mechanism is gone, but it leaves a gap:** no test's lost attempt prints more lines than the new sample's 8,191 places. |
| NR51 | A resumed program's `ok, ok` now must give 1, and `ok` three times takes its place (d1881047) | **Looser for sound jobs,** and recorded as the open bug resumed-job-taken-for-a-repeat. |
| NR52 | `test_shared_files.py`: a new result that equals the first must be printed, now with exit code 1 and not 0 (d1881047) | **As strict about the output.** It now demands that a right job fails, which is that open bug. |
| NR53 | `test_report.py`: five reports, and `report-12.3` for `report-12` (d1881047) | **Sound, and stricter.** It misses two launches within one step. |
| NR54 | `test_true_ending.py`: a dead front's lines are sought in `sluice-*.out` (d1881047) | **Sound,** since nothing can print them. But its ranks end before the keeper gives the front up, so it misses keeper-leaves-before-output-is-saved. |
| NR55 | The dead launcher's test has moved, and also reads the report (34fa4770) | **It had lost its explicit 30 s,** which bf6222fc has restored. |
| NR56 | Marks of open bugs are off in `test_misjudged`, `test_namesake`, `test_hydra_sound_jobs`, `test_shared_offsets`, `test_shells_pipe`, `test_slurm_defaults` and the watch of `test_true_ending` | **Sound.** Their bodies are unchanged. |
| NR57 | `test_descriptor_numbers.py` reads threads.md (51cccaa1) | **Sound.** The sentence has moved, and the comparison is the same. |
| NR58 | The tests' Slurm cluster now kills its own `slurmstepd` at its end. One outlived a cancelled step in 7 of 8 runs whose assertions had passed | **Sound.** It runs after each test's own check for leftovers, and kills only processes named `slurmstepd` in the test's network. A process of Sluice that stays still fails the test. |
| NR59 | The lasting cuts of `test_join_restarts.py` heal before the test expects 75; the untethered rank of `test_leases.py` holds the fuse open; `test_slurm_ports.py` uses `sbatch`; `test_cold_network.py` kills a launcher only once its other jobs have started; a time limit in `test_slurm_late_effects.py` is 90 s and not 30; two tests of late shutdowns skip after a stall | **Mixed.** The fuse, `sbatch` and the cold network are sound: each forces its case, and no assertion changed. The 90 s were looser and needless, since that job also ends within 23 s; 0333296e restores 30. The lasting cuts are **looser, because the product changed:** a machine that is cut off now waits 10 minutes (restarts-at-the-edges). d5f2f2a4 puts the unhealed form into `make test-restarts`, where it passed. The healed form found old-news-keeps-a-cut-off-keeper-waiting. For the skips, see the next two rows. |
| NR60 | After their review, the nonblocking sum's test allows 24 stalls and not 14 but can fail on a busy host, the pausing reader's no longer skips, and the dead launcher's has its 30 s again | **Two were looser; 0cbb2dcc restores them.** The sum had 24 stalls, eight tries and a skip, and now has 14, one try and none. The pausing reader did still skip, and no longer does. The dead launcher's test is sound. |
| NR61 | `hosted.py` gives agents [5 s to leave](steady-tests.md#agents-that-outlive-another-launcher) after their launcher, where it gave none | **Too wide; narrowed in 0333296e.** After a failure an agent has its own session and may learn of the end only from its launcher's exit, so the old test demanded an order that nothing enforces. The 5 s now apply only then. That this race was the one failure is still inferred. |
| NR62 | `shut_down_rank_first` skips after a stall | **It was looser,** since a slow Sluice could earn the skip. Since 0333296e only the test's own lateness can, when its second signal falls outside the documented 2 s. The skip in `test_who_asked.py` also measures only the test. |
| NR63 | The test of SIGTERM after the last script skipped after a stall | **Looser, and it hid a bug.** c593f1d1 also dropped its wait of 1 s. Of 13 delays from 0 to 2.1 s, one of 1.96 s gave a finished job the code 143. The bug (late-sigterm-fails-finished-scripts) is fixed, the skip is gone, and the wait is back. |
| NR64 | `launch.binding` runs alone | **Sound.** Its limits and assertions are unchanged, and it needs exactly one busy core, which only a quiet machine gives. That a rank leaves its core when all are crowded is not promised, and is not tested. |
| NR65 | `test_report.py`: the pretended step has what `srun` sets (0bdbabcd) | **As strict.** |
| NR66 | A test of a repeat beyond 64 MiB is back (a2c6b953) | **Stricter than none.** It demands an error, where the deleted one wanted the repeat dropped. |
| NR67 | Waits poll only a test's own processes, and tests and builds run in another order (1d87bf7d, bd94c407) | **As strict.** The check for leftovers still reads all of `/proc`. |
| NR68 | The forgotten connection's scene has lanes off (040f9fe2) | **As strict** for that connection. It no longer covers that fault with lanes on. |
| NR69 | `test_kept_signals.py`: the spare's test demands that no signal is pending, where it demanded that no rank dies (b2d4aec3) | **The assertion is as sharp, but the workload was looser,** and hid a bug. Its first attempt ignores the signal again (3ef0544a). That form passes even with that bug, which has a test of its own. |
| NR70 | Two roots and equal stamps may fail only in `MPI_Finalize` (aca28cc0) | **Looser.** c639a7cc brings the old assertions back as expected failures. |
| NR71 | The unit tests of cancels, and a planted bug, follow the serials (9cb86cc9) | **As strict, but for the sender's,** which c639a7cc restores. |
| NR72 | Two tests that have lost their marks skip under sanitizers (3a3af3f5) | **As strict,** since the mark skipped them too. |
| NR73 | The test of a parent that is cut off with the collector is replaced (92378fcb) | **As strict or stricter** in what it asserts. Its cut is longer, which was not called for. |
| NR74 | The test of a machine 0 with few descriptors is an expected failure again (574f40c8) | **Weaker:** one machine's line suffices. Restore all three with the fix. |
| NR75 | The test of which sources get `mpifort`'s options (5c7020da), and that of an orphaned step, which is an expected failure again | **Both are sound.** The first still compares objects byte for byte. The source that passes on a local array must now equal gfortran's with the one option that a wrong answer called for, and a new source without that must get none. The orphaned step's fix was undone for a worse bug (69927074). Its test demands the same, within 45 s and not 120, and a new one guards against the worse bug. |
| NR76 | In `launch.binding`, rank 0 lags by 100 µs a step; limits and assertions are the same. Under ASan on a quiet host the rank had stayed for 60 s. It counts only the slices that it loses while it spins, and we infer that a slow build spins too little. The lag makes it spin | **Looser; undone.** The test was right, and had found [a bug](bugs/rank-stays-on-a-busy-core.md). It has its first workload again. |
| NR77 | The forgotten connection has a second form, with an open lane that is forgotten too (NR68) | **An addition.** The old form is unchanged. With TCP's keepalive taken out, both fail. |
| NR78 | `stop_twice` also waits until each stopped agent has had a turn, before the second stop | **The old test was wrong:** [a step did not prove that](steady-tests.md#two-stops-that-were-one). No limit or assertion changed. A second developer read the change, and finds it as strict. |
| NR79 | The doorbell's unit test no longer demands that a doorbell is one word | **As strict,** by a second developer's reading. That guarded only the test's own cast, which needs no more than that the word comes first. |
| NR80 | The two tests of NR73 cut for 4 s again (38b04ed3), and that of NR74 demands the lines of all three survivors (8cf203ce) | **Restored.** |
| NR81 | After a lasting cut of one pair of machines, the simulator lets a job run on if neither has or wants a link to the other (14eb9d50) | **The old check was wrong,** since seed 98785219 is a sound job that is only slow. **The new one is as strict** wherever a link meets the cut, or another fault is fatal. Any other such job must now end well. No seed's faults have changed. |
| NR82 | The simulator's sockets tell the age of their last packet (291f72ec) | **As strict.** It draws no random number, and changes no check. |
| NR83 | The test of a burst before a short cut loses its mark, and moves to `LongCongestion` (e9ef369f) | **Stricter.** Its body is unchanged. Only `make test-verdict` runs it, as before; we did not. |
| NR84 | The test of a save after a loss within an ordered write loses its mark, and skips under sanitizers (0cf1a4f1) | **Stricter,** since the mark skipped it there too. |
| NR85 | The test that a signal is not kept again for a lone rank that ignores it is replaced by five (06b20637) | **The old one demanded the loss of a request that no rank had had; the new ones are as strict** for its bug. They have that bug's own case, in which one rank heeds the signal and another ignores it, below a front and under `--join`. |
| NR86 | In the spare's test, the first attempt heeds the signal again, and no longer ignores it (06b20637; see NR69) | **Sound,** since a signal that all ranks ignore is now rightly kept. With the spare's fix taken out, both forms fail on the pending signal. |
| NR87 | Three tests of reruns and of Slurm lose their marks (b8fc0cbc, d1ae1126). That of the front's lost host now waits 1 s before the loss, and demands a clean folder | **Stricter on balance.** A loss in that first second is not tested. The form without `--restarts` keeps the mark. |
| NR88 | `two_roots.c` says when its barrier fails, the test of a filling disk tries more calls, that of atomic mode also lacks memory for good, and the machine's fuzzer draws the new kind of stall | **Stricter.** No check was removed. |
| NR89 | The test of a paused sender also starts and cancels 8,000 receives (cc119404), and a skip in `test_torn_files.py` has become a method (6cc4d2e3) | **Stricter,** and **as strict.** The skip has the same condition. |
| NR90 | In `no_sender_starves`, the collector slows down after a quarter of its messages, while a modest sender is still awaited (dd056457) | **The old test was wrong,** since [it took a sender without a processor for a starved one](steady-tests.md#senders-that-had-not-run). **The new one has the same bound, and is as strict about the order of grants:** with the greedy senders always served first, each form failed 16 of 16 runs. **It is looser** about a sender that only a fast collector would starve, which the old one could not tell from a busy host. |
| NR91 | `a_rerun_does_not_wait_behind_the_srun_of_a_killed_front` waits 120 s for the rerun, and not 45 | **Looser in time than its marked form, and equal to its first form** (a4e41c9d). The 45 s came in only to keep an expected failure short, and the rerun takes 42. The bug was a wait without end, and no document promises a time. The reviewer agreed to this number before the change. |
| NR92 | Nine tests of faults that heal after 11.5 s [run beside few others](steady-tests.md#long-cuts-that-heal-under-asan) (4364730b) | **The same assertions, faults and limits, but looser in load,** also in the release build. The reviewer, who only read, accepts that only as setting a known open bug apart. The cause fits the code and is not proven; a sign of congestion would fit too. The reviewer asked for an expected failure with a cut beside a starved agent, which has not been written. |

## The check of the loaded library

| | Change | Review |
|---|---|---|
| LC1 | The expected failure `what_our_mpicc_built_stays_ours_with_the_systems_folder_on_the_library_path` asked for a run on Sluice. Its replacement asks for a refusal, and for MPICH only on request. `mpi.Wrappers` expects `-lsluice-check` in the link line | **As strict.** An independent tester read both. No rank runs on MPICH unasked, and the new test also covers `mpifort`, `LD_PRELOAD` and every way to build. It accepts a refusal where the old one wanted a run, which is the new rule. |

## NR90 to NR92, made strict again

| | Change | Review |
|---|---|---|
| NR93 | `a_rerun_does_not_wait_behind_the_srun_of_a_killed_front` waits 45 s again (NR91) | **Restored.** The rerun [takes 39 s](bugs/slurm-rerun-waits-behind-orphaned-srun.md), nearly all of it timers. |
| NR94 | The nine tests of NR92 stay beside few others. What a crowd did to them by chance is now [forced](steady-tests.md#a-cut-beside-a-starved-agent): three unit tests in virtual time, and an expected failure on real processes | **It was looser for cuts in one direction,** so an independent tester added those beside the short waits, in virtual time. **It is still looser** in that the workloads of the nine meet no forced wait. The test of a short cut and a wait that add up has never failed, and proves little. |
| NR96 | The nine tests of NR92 run both beside few others, and in the crowd as expected failures of [the open bug](bugs/healed-cut-is-survived.md) (`tests/fault/test_crowded.py`) | **As strict, together with their runs beside few others.** An independent tester read them. The first form also excused any timeout, and a job that had failed and left a survivor untold; now only a job whose logs have no job-fatal error is excused. In the crowd alone they are looser than before NR92, since a job that outlives its fault passes whatever the cause. |
| NR95 | `no_sender_starves` keeps its sleep (NR90), and [a test in virtual time](steady-tests.md#senders-that-had-not-run) has the old form: the same job and bound, with a collector that never slows down | **As strict, together with the test of real processes.** An independent tester read both: the same senders, order, pools and bound. The author saw it fail with two planted bugs, one of which only a fast collector shows. Starvation by an agent or a lane, under a fast collector, would escape both. |
| SS1 | Two tests of `test_series.py` that let a step name a job now also play its task, and a new one has a script's step refused. The test of the only rank's death beside a slow agent has lost its `open_bug` mark | **As strict.** An independent tester read them: the assertions are the same, and the new test refuses what [the old rule](bugs/series-in-one-step-mixes.md) let pass. |

## Changes made since 1a9e84fc

| | Change | Verdict |
|---|---|---|
| OL1 | Seven tests that demanded exit code 1 after repeated output, and the expected failure of a filter that stamps its results, are replaced by `test_output_is_log.py`. The resumed program of `test_shared_files.py` now exits with 0. The launcher's harness declares every output a log | **Stricter for a file or pipe of results,** which is refused before any rank runs. **It was looser with `2>&1`,** where a repeat gave 1 and now gives 0. An independent tester brought that demand back as an expected failure, and [reopened its bug](bugs/filter-behind-2-to-1-counts-twice.md). |
| FK1 | In `test_procedures.py`, `test_across_sources.py` and `test_mpifort.py`, ten tests that let a copy pass for a procedure that waits, or whose pointer may have another target, now expect a refusal. The test of a wait for another request has lost its `open_bug` mark | **As strict.** An independent tester read them. The bodies are the same, each must be refused with its cause, and in the first two files the cure must give the right data. That legal calls are refused is [the new rule](fortran-kept-arguments.md), and an open bug. |
| FK2 | The library's tests of a request on the end of a copied component, and of a persistent send of a transpose in a procedure, now run only as MPICH's binaries, and expect `mpifort` to refuse. The comparison with gfortran's object passes `fill` a constant in place of a scalar argument | **The first two are as strict:** the library has the same assertions, and what `mpifort` no longer builds must be refused. **The last was looser.** An independent tester added the old source again, whose object now has notes, and must have gfortran's instructions and relocations. |
| EV1 | Tests that sent SIGTERM to one machine of a `--join` follow [the new rule](bugs/eviction-under-join-ends-the-job.md). Four in `test_signals.py` and `test_ending.py` and three scenarios of the audit still signal one, and demand the same checkpoints with 75 and the machine's name. Those in `test_who_asked.py`, `test_wrapped_signals.py` and `test_join_restarts.py` signal all | **As strict, but for one demand;** the old ones demanded the bug. With `--restarts`, after SIGTERM to all, ranks that end before `MPI_Finalize` no longer had to give their own code, an equal one from a watch, and no lost machine. An independent tester restored that as two expected failures of [a new open bug](bugs/stopped-join-names-a-lost-machine.md). |
| CT1 | `a_rerun_waits_for_old_ranks_on_another_host` waited for every `.sluice*` folder to go while the rerun ran. It now waits for the sign to go, ends the rerun, and then demands that no folder is left | An independent tester: as strict. A front without restarts now [keeps a pulse](bugs/woken-rank-writes-into-a-rerun.md) while it runs. |
| CT2 | `SimulatedLaunch` and `SimulatedPeers` are replaced by [one simulator](one-controller.md#the-simulator), with as many seeds and the same checks | **As strict now, by reading.** An independent tester found it stricter overall, but a job of one machine that loses it was no longer judged. The same reader has checked the mend: only a shutdown of all machines is excused. Its hosts have the fuse, so random faults no longer show the planted lease that is always renewed; a chosen scenario does. |
| CT3 | `PulsesThatACutHasHeldUpDoNotPutOffTheRestart` and `AMachineThatIsBackAfterACutKeepsItsLease` expect the restart 11 s sooner, and their pulses come at second 17 and not 27 | **As strict.** An independent tester read them: both still demand an exact second, which follows from [the shorter lease](one-controller.md#the-shorter-lease), and the held-up pulses still come 8 s before the restart, where they came 9 s before. |

## Roots and sums

| | Change | Review |
|---|---|---|
| ZS1 | In `collective_leftovers.c`, `mixed-forms` no longer ends with a broadcast that only its root makes, and demands all three. `skipped-root`, whose ranks name different roots, keeps its checks and now demands the failure in `MPI_Finalize` | **As strict, for the new rule.** An independent tester read both. `mixed-forms` demands three broadcasts where it demanded two. `skipped-root` sees its checks through the line of `MPI_Finalize`, and no longer through exit code 0. Both old programs break [the rule about roots](bugs/broadcast-from-two-roots-succeeds.md). |
| ZS2 | The bound of two messages for each rank and machine in a short allreduce is now an exact count, with one more for each pair of rows | **Looser in number, and exact where it was a bound.** An independent tester read it: on 1,000 machines it allows 2,928 messages between them, where it allowed 2,004. The old bound described the old tree, and no promise; [the square tree](carriers.md#the-square-tree) spends them on fewer crossings. |
| ZS3 | `CrossLessOftenWhereTheRoundTripIsLonger` lost its two rows for 288 distant machines. A new test demands three hops with relays counted, and few messages | **As strict, for the new rule.** An independent tester read it: the hops are still exact, and now count relays. 288 distant machines may cross three times where one row demanded two, since [the rule changed](sums-on-busy-and-distant-machines.md#many-distant-machines) |
| ZS4 | Three tests of `Nudges` expect the first after a third of a round trip, a second one, and a budget for each machine | **As strict.** An independent tester read them: all counts are still exact, and the first nudge has a narrower window. [The rule changed](nudges.md#on-links-and-sooner) |

## The landing area

| | Change | Review |
|---|---|---|
| LA1 | `scribbler.cpp` finds the rings from the end of the segment's writable part, since a read-only part now follows it. Its stores hit the same words | **As strict.** An independent tester read it. With several machines the store behind the segment now meets the read-only area and not the guard page, and faults as before |
| LA2 | `StoppedPump.ASpotThatItLostToAReaderOfTheAgentIsLeftAlone` is gone, since a reader holds no reservation now. `SharedReading` counts threads, and payloads that were left in place, where it counted those reservations | **It was weaker, and is mended.** The removed test has nothing left to guard. But an independent tester made the readers never read, and all of `SharedReading` passed. It now also waits until a reader rings the agent's bell, and so fails with such readers. A second reader found that stricter |

## Checkpoints

| | Change | Review |
|---|---|---|
| CP1 | `test_the_example_takes_away_the_drafts_of_earlier_attempts` plants its draft in the library's folder, since the example no longer has folders of its own. It waits for the first checkpoint, and then demands as before that the next attempt removes the draft | Read by the tester: as strict |
| CP2 | `other_users_cannot_reach_shared_memory` refused to judge System V memory, which every job now has for the checkpoints' desk. It now tries to attach each such segment as another user, after showing that this succeeds with a public one | **As strict.** An independent tester read it: all earlier probes remain, and the new one has a control |

## The one controller

| | Change | Review |
|---|---|---|
| OC1 | `the_users_sigterm_restarts_no_program_that_it_ends_early` demanded [a bug's](bugs/stopped-join-names-a-lost-machine.md) exit codes: 143 for a program that quits with 1, and 1 from a watch. It now demands the program's own code from both, as that bug's two expected failures did, and those are now plain tests | **As strict.** An independent tester read it: the codes are still exact |
| OC2 | `the_time_limit_ends_the_wait_for_a_restart` refuses further logins before it kills the host's processes. Otherwise a new keeper proves them dead, and the job finishes before the limit. Its times and assertions are the same. The fault table's `reboot` waits for the killed processes to end and not for an empty host, where that keeper now starts at once | **As strict.** An independent tester read both: the first forces the wait that it tests, and the second still waits for every process that it killed |
| OC3 | The simulator's "too many attempts" counts restarts, since a drain or a shutdown is none. A job whose user has stopped it may exit with 0 unfinished; before, no program wrote a checkpoint. The old seeds draw the same jobs | **As strict now.** An independent tester found that it trusted the Controller's own count of restarts. The simulator bounds the attempts by itself again, and the same reader has checked that |
| OC4 | `a_second_loss_during_the_regrouping` waited for a moment with no agent on its host. Once, under load, it lost only one machine, and we infer that it had looked past that moment. It now waits until the first agent's id has gone | **The old one was racy, and the assertions are the same.** Another reader thought a fault of the product unlikely, but the length of that moment is not measured. A late look strikes the second attempt in place of the regrouping, and passes |

## Whole results

| | Change | Review |
|---|---|---|
| WR1 | `FetchingLeavesRoomForDataThatComesUnasked` went with [its rule](whole-results.md#a-rule-that-lost), minutes after both had come. Its successor demands that fetching goes on | It checks something else, and no longer demands that nothing is sent twice. That cost is a known issue |
| WR2 | `AnInvitedSenderWaitsForNothingAtAnySize` also tries 1 MiB and a byte, and makes a round trip before each size, which frees the last copy | Read by someone else: each size must still wait for nothing, but no longer beside the copy of the one before |

## Tests that failed now and then

| | Change | Review |
|---|---|---|
| ST1 | `a_second_loss_during_the_regrouping` (OC4) stops the front from the failure until the second loss, and demands exactly two attempts where it allowed three. The moment without an agent had lasted 0.85 s | **Stricter.** Read by someone else |
| ST2 | `test_it_notices_a_stale_message` spoils the fifth receive and not the tenth, [which need not come](steady-tests.md#a-search-with-held-threads). The assertions are the same | **Stricter.** Read by someone else |
| ST3 | `ANewControllerJudgesNoDrainBeforeTheSparesCanHaveCalled` demanded any answer after a fixed 2 s. It now demands that the drain is granted just when a late spare calls, for 11 delays. `ADrainLeavesTheLastSpareToAMachineThatIsSilent` begins 1.25 s after the loss and not 6 s, and also loses machine 0. The expected failures of seeds 21258 and 27807 are plain unit tests | **Stricter,** by a reading of this row |

## Other interfaces

| | Change | Review |
|---|---|---|
| OI1 | The tests that refuse Open MPI in `test_other_mpi.py` use a copy of its library under another name, since the usual one is now replaced. The standard ABI's refusal is tested on its draft, `libmpi_abi.so.0`. Open MPI's Fortran is refused in other words | **As strict.** An independent tester read them: each refusal is still demanded of a library that cannot be replaced, and the two that now run are shown to run on Sluice |
| OI2 | `--rankfile` and `-map-by l3cache` stand for an unknown option and mapping, since `--mca` and `-map-by node` are now known | **As strict,** by the same reader |
| OI3 | `freed_while_in_use.c` has a callback for datatypes and one for communicators, where one served both. Three cases that need MPICH's extensions are compiled only for its interface | **As strict,** by the same reader: both callbacks make the same calls as before, and the three cases still run natively |
| OI4 | `VersionOneStaysAsItIs` has a new digest for the ledger, which gained the inputs before any release had the format | **Right for a format that was never released,** by the same reader. The digest is still exact |

## Detours

A dead path is now only delay, so tests that demanded an error for one have changed by design.

| | Change | Review |
|---|---|---|
| DP1 | `network.Fatal.one_pair_cut_for_good` became `dead_paths.GoesRound.a_path_outside_the_tree_for_longer_than_any_deadline`, with the same cut. `an_idle_path_is_cut_25_s_before_its_next_message` now demands that the job runs on | **As strict, for the new rule.** An independent tester read these six. The cuts are the same, and the recorded job must still be right in every message |
| DP2 | `lanes.OnTheNetwork.a_cut_is_fatal_although_the_links_were_idle` cuts machine 1 off from both others. Its old cut is now `a_dead_path_is_gone_round_although_the_links_were_idle` | **As strict, for the new rule:** both outcomes are demanded |
| DP3 | `ToldLate.a_path_passes_no_data_while_another_is_congested` drops all of machine 2's long packets, and not only those to machine 0, since the way round may or may not be found | **Narrower.** Nothing now judges one path without long packets beside congestion, where the job must either go round or be told in time. The last tester ran that old case, and all ranks had their error within 18 s in 8 of 8 runs |
| DP4 | `fence.OnTheNetwork.a_delayed_link_is_named` allows a recovery without a fence if the job went on over a second after the cut, when the detour may have drained the link | **Looser on a busy host,** where it may now judge no fence at all. Cutting the ways round as well would force the old condition. The last tester ran it without that excuse, and it passed 10 of 10 runs at a load of 90 |
| DP5 | The simulator demands that a running job outlives a long cut or black hole of one pair, if the grid has a way round. It may still fail if a machine leaves before the detour exists. A relay may stay for a second after the job's end. 4% of the seeds now draw other faults | **Stricter** for a running job, which must now survive, and stall for 3 s at most. **Looser** at the end, by the two excuses named, and by 10 s for the last exit. The last tester agrees. Neither excuse touches the checks of the data, and the first applies only once a machine has ended well. But after any dead path, a missing wake-up that a timer covers within 3 s goes unseen |
| DP6 | `IdlePath.ALastingCutIsToldWithinThirtySeconds` now demands a detour. `Witnesses.APathThatStaysCutIsToldInTime...` also cuts the ways round, and leaves one witness that hears the far end | **As strict, for the new rule.** The first has an exact count; the second keeps its deadline |
| DP7 | The audit's `long-cut-one-pair` is judged as only delay. The simulator's check of the drain accepts a fence at either relay of a flow that has changed sides | An independent tester read the first: as strict, for the new rule |
| DP8 | The simulator demanded that a job whose path died during its start had ended within 30 s, well or not. If that is its only fatal fault, and the path has a way round or healed before the job began, the job may now also run on. It may then no longer fail, and must end well without standing still for over 3 s. A cut of a whole side was already judged so. No seed or limit changed | **Looser,** by another reader of the change: such a job may now outlast 30 s. It must then be right and keep moving, and a job that stands still is caught as before. The last tester agrees: any second fatal fault withdraws the allowance |

## Lending pages

| | Change | Review |
|---|---|---|
| LP1 | `footprint` allows three more descriptors: the two ends of [the lender's](lending-pages.md) pipe, and `/dev/null` | The manual's bound rose by as many. An independent tester agrees that the test follows it |
| LP2 | The unit tests' pair of endpoints pushes one frame at most, as before. Two frames have a test of their own, and the simulator uses them | No assertion changed |
| LP3 | `long_gets` in `paused_ranks.c` and the rendezvous of `wakeups` are twice as long, about 600 kB | **As strict,** by the same reader: a message of 300 kB is now pushed whole, and would no longer make its sender wait |

## Postcards

| | Change | Review |
|---|---|---|
| PC1 | The program of `fault.lanes`, the scene `idle-with-lanes` and the hosted `barriers` used blocking sums as traffic for lanes. Those now [pass the lanes by](postcards.md), so the programs wait for a nonblocking one, which sends the messages that the blocking one did. No assertion, limit or count changed | **As strict about lanes.** An independent tester read it. Blocking sums have lost those faults, and meet them in the storms of `make storm` |
| PC2 | `carriers_test` and `CrossTogetherWithItUntilARankHasMany` count crossings one barrier later, since partners meet in the first by carriers, and count postcards as messages | Follows the new rule; the counts are still exact |

## Stacks

| | Change | Review |
|---|---|---|
| SK1 | libfabric's scene that compares the handlers before and after `MPI_Init` allows Sluice's own for SIGBUS, SIGFPE, SIGILL and SIGABRT, as it did for SIGSEGV, since a rank now prints its stack. Any other library's still fails it | **As strict** about other libraries. An independent tester read it |

## The intake's shortcuts

| | Change | Review |
|---|---|---|
| IS1 | `Lending` offers no [shortcuts](shortcuts.md), so its floods stay on relays as before. With them, the flood of `ServesALightSenderAmidAFlood` was over half done when the test looked. The assertions are the same | **As strict about relays,** by an independent tester's reading of this row. The light sender is no longer tried beside a flood on shortcuts |
| IS2 | Before its first commit, the bound of `AwaitedDataPassesAFlood` was raised from 23 to 32 of 47 results | By another engineer: sound. If requests for awaited data get no priority, 43 finish first and the test fails |

## Changes made with several cards

| | Change | Review |
|---|---|---|
| SC1 | The test of a card that drops long packets awaited a line from that card's machine, and failed in 4 of 9 runs: a peer may give the rail up first, and said nothing. Either end now says so, and the test awaits that line from any machine. It still demands traffic on the other card and a good end | **Looser about who says it,** and as strict about the traffic and the end. An independent tester saw 6 of 9 runs fail before, and none of 12 after. The last tester agrees. The line must still name the right card |

## Encryption and the fabric

| | Change | Review |
|---|---|---|
| EF1 | The tests of tags for frames, lanes and connections use the new cipher, with and without encryption. Two fixtures give their lane records a stamp, since one without is now a credit. Two planted bugs follow the renamed code | **As strict, and wider,** by the last tester: each check of a tag now runs with and without encryption. Poly1305 has left the samples that are taken after `exit`, rightly, since libsodium and not OpenSSL computes it |
| EF2 | Two tests of strangers no longer set `FI_OFI_RXM_BUFFER_SIZE`, which they had to match while ranks set it. The stand-in for libfabric now allows memory to be registered for messages | **As strict,** by another reader: only the variable has gone |
| CF1 | The checkpoints' fault injector repeats its wipe of a disk until the folder has gone. One pass gave up at a file that the library had just removed itself, and the job then rightly resumed from what was left: `the_only_machine_is_lost` failed in 12 of 300 runs, and now in none of 300. No assertion changed | **Stricter,** by the last tester: the disk is now really empty, which is what the assertions suppose |
| CF2 | The message of `test_replace_waits_for_both_halves`, and the long ones of `newer_calls.c`, have 800 kB and not 400. They must be too long to be copied, and 512 KiB now are. The assertions are the same | **As strict,** by the last tester. The old form of the first fails on today's library, as the changelog says: a send of 400 kB may return before its receive |

## The last check

| | Change | Review |
|---|---|---|
| LC1 | The audit's sum of a rank's descriptors lacked two things that the manual lists: a socket for each peer of a postcard, and the three that lend pages. With a core for each rank, `strangers` reached 36 or 37 of 35 in 4 of 12 runs; on 16 cores it stayed under 30. A run of 1,700 steps levels off at 38, so nothing leaks. The sum now has both: 47 for that job. The forged leak is still rejected | **Looser, and rightly so,** by the last tester: the code opens all these, and the manual now lists them. A leak of up to 9 would go unseen in that job |
| LC2 | The audit's sum of a rank's memory lacked three rows of the manual's. `flood` stood at 83 to 99% of it, by how much of the landing area it had touched, and now gets that area's 33 MiB. The loads that go step after step get the lanes and bulletins, 10.5 MiB for 12 ranks: they stood at 84% after 130 steps, and at 116% after 1,290. Other programs keep the old sum, and the forged growth is still rejected | **Looser, and rightly so,** by the last tester: each term is a row of the manual's, and no larger. `flood` would now miss a growth of about 33 MiB more |
| LC3 | A program for MPICH 5's standard ABI was expected to be refused, but Sluice now runs it. One test demands that it does, with a report. The refusal is demanded as before where the library cannot be replaced: with an RPATH and without `LD_AUDIT` | **As strict, for the new rule,** by the last tester. Only Sluice's library counts messages in the report |
| LC4 | `test_an_mpi_program_that_outlives_its_rank_cannot_fail_unnoticed` started its program once the rank had been reaped. If the agent was slow after that, the program joined first, and the job failed rightly but in other words. The program now also waits until the agent sleeps again. The assertions are the same | **As strict** about the order that it names, by the last tester. The other order is no longer met by chance |
| LC5 | Under Open MPI's `mpirun`, the check for processes left behind no longer counts that launcher's own daemons and their login shells. One shell outlived `mpirun` for a moment at a load of 760. Ours count as before, and `isolate` still fails a test whose daemon stays for 10 s | **As strict,** by the last tester. It goes by `orted` anywhere in a command line, which no process of ours in these tests has |

## Reruns and drains

| | Change | Review |
|---|---|---|
| RD1 | A rerun now [resumes only on request](bugs/rerun-with-other-input-resumes.md). So a checkpoint test's later runs set `FRESH=0`; its first run and the seeded losses do not. The two tests of files that arguments name went with that comparison. One test of the refusal replaces them and the open bug's test | **As strict, for the new rule,** by the last tester. The seeded losses still demand that a restart resumes unasked |
| RD2 | The ledger has lost the two numbers of that comparison, so `VersionOneStaysAsItIs` has its earlier digest again. No release has written this format. The simulated losses now note their run in the ledger, as the library does | **Sound,** by the last tester: the digest is pinned as exactly as before |
| RD3 | `ADrainLeavesTheLastSpareToAMachineThatIsSilent` now begins at the moment of the loss, and not 1.25 s later | **Stricter,** and the last tester agrees |

## Found by naps after system calls

| | Change | Review |
|---|---|---|
| NP1 | A condition of `wait_until` finds other tests' processes with an eighth of the work. Its first look took up to 5 s at a load of 100. It leaves out the same processes | **As strict,** by the last tester. A process whose parent has just gone still counts as ours |
| NP2 | Two tests of crowds counted the sockets while the launcher might be between accepting a caller and dropping an older one, and once found 257. They now first wait for one more greeting. The bound is the same, and that caller counts | **As strict,** by the last tester. An excess that lasts less than one turn of the loop was never promised against |
| NP3 | `a_row_of_sends_arrives_while_its_sender_computes` has the machine to itself, like the other tests that count what lanes carry. A lane closes by design after 60 ms without progress | **As strict,** by the last tester: only its place in the run has changed |
| NP4 | Eleven tests of a series gave a guest one second to take its seat. They now first wait until `sluice status --join` shows that it has. All else is the same | **As strict,** by the last tester. The premise is now observed, and the old wait still follows it |

## Exit codes, checkpoints and the send limit

| | Change | Review |
|---|---|---|
| EC1 | Tests that demanded exit code 0 after a stop demand 143, which [the new rule](zero-means-finished.md) asks for. They are in `test_signals`, `test_wrapped_signals`, `test_misjudged`, `test_who_asked`, `test_ssh`, `test_own_lines`, `test_restarts`, `test_join_restarts`, `test_comings_and_goings`, `test_checkpoints`, `hosted.py` and three of Slurm's | An independent tester found seven of them **weaker,** since a job that fails on SIGTERM gives 143 too. Each now also demands "ended in good order", or no job-fatal line |
| EC2 | Four tests took a code other than 0 as proof that a killed wrapper or filter was noticed. They now demand its line too | **As strict,** by that tester |
| EC3 | The simulator of launches no longer excuses a 0 after a stop. It lets a requeued job seat a holder in a sound machine's place. For a while it also excused a job that ran on after a granted stop, if one of its machines had been started afresh | The first is stricter, and the second applies only to new scenarios, by a second tester. A fourth found the excuse **weaker.** It is undone, and [the bug is open](bugs/stop-is-forgotten-by-a-keeper-that-was-away.md) |
| OL2 | `> out 2>&1` is now refused with `--restarts`, and the seven tests of OL1 are back. Two fault tests get `--output-is-log` | **Stricter,** by the first tester |
| ID1 | `a_name_stands_for_the_command` demanded that a named job with other arguments resume, which was the bug. `test_inputs.py` demands the refusal for eleven kinds of difference | **Stricter,** by the second |
| ID2 | Under another launcher, the copies were to go after the ranks' own exits. They must now stay, and go by `sluice finished` | **As strict,** by the second |
| ID3 | A finished job's second run no longer gets `FRESH=0`, which now prints a line. The later format is 3 and not 2. The simulated losses follow the new rule for drafts | **As strict,** by the second |
| CM1 | The unit test of leaving machines demands two copies on those that stay, and not one. A wait for 8 manifests takes 8 or more | **Stricter,** and as strict, by the first |
| SL1 | `CopiesOfLongMessagesLeaveTheSendLimitToBlockingSends` demanded 9.1 MiB of copies under a limit of 8, which the brief forbids. Its replacement demands, for four sizes, that all copies fit and blocking sends get the rest | **Stricter** on the limit, by a third tester. Blocking sends are sure of only three quarters of it, as the new rule has it |
| OU1 | In the release build an ordinary user runs the commands of `tests/launch`, but for `as_root.txt`. No limit or assertion has changed | **As strict,** by the fourth |
| HL1 | After a failed job under another launcher, the new `sluice-fuse` and `sluice-witness` get the 5 s to leave that its agent already had. After a success nothing may be left, as before | **As strict** for all that the release had, by the last tester |
| SL2 | `ProbedInABacklog` has a third rank as its other sender, since a message to oneself now waits behind held senders | **As strict,** by the last tester. A message to oneself beside a probed receive is no longer tried there |
| FL1 | `a_file_with_a_lease_is_waited_for` failed once under ASan. It gave up its leases in a SIGIO handler, which could enter itself while it closed the files. A thread for each file now does so. The files, the leases and the assertion are unchanged | **As strict,** by an independent reviewer, who only read. As before, a lease ends within 20 ms of the request, so a reader that retried briefly and then gave up would pass |
| HB1 | `launch.system_library` took the banner that MPICH's `mpiexec` prints in some runs for the program's output, and so failed by chance. The harness leaves out just that banner, and one run now forces it | **As strict,** by an independent tester of checkpoints |
| HB2 | The tests' Slurm has no munge, whose race failed 8 of 60 slowed launches. Packaging gives `mpiexec` an endless input. The tests in `salloc`'s shell and of a refused pipe wait for their condition | **As strict,** by the same, from reading |
| HB3 | After an `mpiexec` that has failed, `LaunchTest.tearDown` gives the job's processes 5 s to end, since it exits before its proxy | **Looser by those 5 s,** and accepted by a tester of the launcher. A process that is left still fails it |
| HB4 | `check_one_commit_serves_all_notices`, the test of a preemption and two tests that stop a rank wait for their condition. The first had been given a sleep, which its reviewer refused | **As strict,** by the tester of the launcher |
| ST1 | The launch simulator checks a stop for each run, and no longer forgets it when a keeper is lost. It no longer counts a rerun whose keepers are all new. One `Regrouping` test's standings name a living keeper | **Stricter,** and as strict, by both testers |
| AA1 | `Polling.*`, `Sending.NoMatchNamesTheUnusedTagsAround` and `ProbedInABacklog` follow the protocol of listings. A change to `Fairness.*` was refused by its reviewer, and undone | **As strict,** by the tester of the launcher. The new `any_order_test` changed its order of sends and its senders' room before its release, with no reason given |
| OP1 | The timed reproduction of `each-message-wakes-every-thread` became a count of sleeps. Its reviewer asked for a limit near 2,000, which it has, and for the old check of processor time | **Looser in that:** it would miss threads that spin. That check can fail by chance, so it was left out. It passed by hand |
| RP1 | The reproductions of fixed bugs have gone, for quicker tests. Two came back as plain tests outside CI, since a reviewer found forms in them that no other test has | **As strict,** with those two |
