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
| 12 | `many-pending-sends` takes 2,000 of 40,000 past the full pool (33dba5b) | **The old workload was right; restored** as a test of its own. It was cut for speed: each message costs a round trip, 24 to 61 s in all on a very busy host, and 0.7 s in a later, calmer run. So its guard against hangs is 240 s and not 60. |
| 13 | `launch.scale` sized by the cores (d5d3771) | **The old test was right; restored,** and the system fixed: see [link-redial.md](link-redial.md). |
| 14 | `Imaging` and `FullPool.default` left out under TSan (d5d3771) | **`Imaging` is sound:** it had not ended after 200 s, and tests no fault. **`FullPool.default` is restored:** it passes under TSan in 34 s. Only the new test of 12 stays out of the sanitizers. |

## Changed during this review, and not yet checked by anyone else

Two cut tests once reported processes "left behind" while jobs of 4,600 processes ran beside them, on a host
with 32,768 process ids. The ids had been noted 10 s earlier, and had probably been used again. The check
now compares each process's start time too.

Seed 572445 reported a receive with the wrong bytes. Of three identical empty messages, the first had been
cancelled, and the job failed before its sender learned so. The receives were right, but the checker had
given the first one the cancelled message. It now keeps every reading that a message in doubt allows.
