# Without `--restarts`, a frozen host woke and wrote into the rerun's file

**Found by.** A review of the known issues.

**How it showed.** Over ssh, a host froze and the job exited with 75. It was run again on other hosts. The host woke, and its rank appended to the new job's file.

**Cause.** Only jobs with `--restarts` had [a lease](../kernel-lease.md). We had argued that no other can have one, since it must outlive a front that is out of reach. That mixed up two things: a lease needs a renewer, but that need not be the front.

**Fix.** The rule is that a host whose launcher has not run for a term has no ranks.

- A keeper without restarts renews its own lease. The term is 30 s from the front's last answer, or 13 s from its own last turn if that is later. The front exits with 75 only 35 s after it has last heard a silent host, and keeps its pulse and its sign in the folder, as with restarts.
- Under a plain `--join`, a thread of `sluice run` renews a fuse for 30 s at a time. Nobody there answers for another machine, so each machine's sweeper keeps a pulse in the folder, and a rerun waits for one that stands still.
- A sign that has stopped growing now counts for 35 s and not 20, since its holder may be frozen.

**What was rejected.** A first trial gave the keeper's own renewals the whole 30 s. By reading, a host that is cut off and freezes 15 s later would then have ranks for 11 s after the front's exit. With 13 s, the latest freeze before the agent's own verdict still ends within the front's wait.
For `--join`, survivors could leave a note about the machine that they blame. That costs nothing while all is well, but misses a job that is interrupted before the verdict, and one whose other machines all lose power.

**The same mistake elsewhere.** Local nodes share their front's host. Ranks under another launcher [got a lease later](../written-term.md).

**Test.** The three tests in `tests/launch/restarts/test_reruns.py` whose names have `without_restarts`.

**Cost.** Exit code 75 comes up to 15 s later. Each remote host has one more process, and two more descriptors for each rank. A plain `--join` makes one `ftruncate` a second on each machine. Ranks whose keeper or agent is killed have at most 30 s of grace.
