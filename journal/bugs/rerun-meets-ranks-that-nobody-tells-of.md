# A rerun can start beside old ranks if nobody is left to tell of them

**Found by.** The tester who found [woken-host-spoils-a-rerun](woken-host-spoils-a-rerun.md), and the author of its fix, from which it is left over.

**How it showed.** The front's host lost power, and the line was given on another within 5 s. Both jobs wrote in turns. If an old host is frozen as well, the gap lasts for its whole lease.
By reading, nobody holds the sign for a frozen host under `--join` either, nor for one of a job that has no lease: without `--restarts`, or with `--silence-limit off`.

**Cause.** The sign goes up only once somebody knows that ranks have lost their launcher.

**Mended for jobs with `--restarts`.** Whoever could know of a lease now leaves word of it.

- The sweeper of a front keeps a file growing in `.sluice-fronts-*`. A job with the same command that finds one standing still waits for 35 s, the term of a lease, and then removes it.
  We had thought that a permanent sign could not tell a frozen job from a sound one, beside which the same line must start. It need not: it is the front that pulses, and while that lives it answers for its leases.
  The front itself held the file at first. But a thread in a hung file system would have kept `sluice run` from exiting, so the sweeper does, for which nobody waits longer than 3 s.
- Under `--join`, a machine that ends leaves its sweeper with the sign for any other that has fallen silent without closing its connection.

**Mended later.** A rerun waited 35 s even if the old job had a longer lease, ranks under other launchers had none, and the machines of a `--join --restarts` kept no pulse. See [the written term](../written-term.md).

**Still open** where there is no lease, or nobody is left to keep its term.

- With `--silence-limit off` no pause is fatal, so no time makes a frozen rank harmless. The sign would have to stay for good after every power loss, and no job could be run again.
  We once said so of all jobs without `--restarts`, [and were wrong](woken-rank-writes-into-a-rerun.md).
- Without `--restarts`, ranks must outlive a front that is only out of reach, which looks just like one without power. They put up the sign within 6 s, and a rerun with other arguments may be quicker.
- Under another launcher, a job of one machine has no lease, and no job has one before `MPI_Init` or after `MPI_Finalize`.
- The pulse does not count for other arguments. Slurm kills sweepers with their batch scripts, so any wait would meet every job of a sweep.

**Test.** In `tests/launch/restarts/test_reruns.py`, `test_the_host_is_frozen_and_the_fronts_host_loses_power` and `FrozenUnderJoin` pass. `test_the_same_without_a_silence_limit` is expected to fail.

**Cost.** A job with `--restarts` over ssh or in an allocation has a hidden folder in its working directory, and one `ftruncate` a second. If its sweeper is killed, the same command then starts 35 s late, once.
