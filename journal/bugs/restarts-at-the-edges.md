# Restarts at a job's edges

**Found by.** A model that wrote none of the launcher, in 406 jobs over ssh and 145 under `--join` with random faults, and 55 aimed ones. Each host was a network namespace. No job gave
a wrong answer or a false exit code of 0. Seven other finds were mended at once, the worst of which lost checkpoints at `scancel`. These six were left, and now have rules.

| To reproduce | What happened | The rule |
|---|---|---|
| With `--hosts a,b`, kill every process of both hosts | The front waited 10 minutes, since it might have been cut off itself | A keeper whose login and whose connection both end, and which then stays silent for 20 s, has died. Either alone is no proof: ssh's `ServerAliveInterval` ends a login in a cut, and a keeper hangs up after 5 s of a one-way cut |
| Stop machine 0's keeper for 28 s as the ranks finish | The front exited with 75, and the keeper then wrote a report with `exit_code` 0 | A keeper never replaces a report of failure. The 75 is right, since that machine's output was lost |
| The same under `--join` | Machine 0 exited with 75, and the others with 0 | A keeper that wakes reads its agent's last words first. If the ranks have finished, its pause is no failure |
| Cut the first of three hosts off for 15 s | `lost_machines` named the third, whom the first had blamed as the cut healed | If accuser and accused were on different sides, the one on the smaller side is lost. The front, or the keeper that proposes the next attempt, knows the sides from whom it could not hear |
| Stop a host's ranks, kill its `sluice-*` processes, and continue the ranks during the next attempt | They ran for 3 s beside it | With `--restarts` each rank inherits a pipe whose last writers are the keeper and the sweeper. When both are gone, the kernel sends SIGKILL to the rank's group (`F_SETOWN`, `F_SETSIG`), even if it is stopped |
| Under `--join --restarts`, cut off a host before the links are up | Its ranks could run for minutes beside the next attempt, since a start is patient | There, ranks start only when all links are up. From then on a cut ends them within the time that the others wait |

**Cause.** Each row has its own. What is still open has one: the end of a line cannot tell a dead peer from a cut.

**Other options.** `PR_SET_PDEATHSIG` would kill ranks when only their agent dies, although they are owed their error, and it misses a wrapper's program. A timer in each rank that is set to the lease's end would also cover ranks that
are continued while Sluice's processes stay stopped. But it needs the library, so it misses wrappers and all that precedes `MPI_Init`. A vote among the machines' verdicts would not name the lost one, since after the cut they all adopt the first.

**Cost.** With `--restarts`, a rank has one more descriptor, and gets no grace if both keeper and sweeper are killed. Under `--join --restarts`, what a program does before `MPI_Init` no longer overlaps the opening of the links.
A front that was cut off for 20 s in such a way that both a login and its connection ended failed a healthy job, which [has been mended](one-host-job-runs-on-after-exit-75.md). The pipe now belongs to [the fuse](../kernel-lease.md).

**Still open: pure silence.** Each end of a line waits 10 minutes: the front when all hosts lose power, and a keeper that is cut off for good. From there it looks exactly like a cut of the front,
which a healthy job must survive, and the keeper may hold output.

Commit 32e0a129 tried the other choice: both gave up after the term of a lease, 30 s. A healthy job then outlived a cut of its login node for only 25 s. Its ranks also ran on until the cut healed,
so a script that started the job again at once could overlap them. We took it out, since it lost up to 30 hours of work to save 10 idle minutes.

**An agent that is killed after the end** (seed 1805021 of [the independent check](../promises-checked.md)) leaves its machine of a `--join` with 75 and the others with 0. That stays. The others can vouch for the ranks' exit codes, but only the dead
agent knew whether the processes that its ranks left running had succeeded, so a 0 would be a guess.

These remain as limits:

- Without a front and without `--restarts` nobody knows the sides, so after a healed cut the report can name the accused. With two hosts, the side of whoever decides stands. The job-fatal line keeps the first verdict.
- Before Linux 5.6 ranks get no such pipe. There the release of any reader signals the others, so the first rank to exit would have killed the rest. A reviewer found that in the kernel's source, and no such kernel was at hand.
  A pipe for each rank would be safe, but the sweeper is forked before a machine knows its ranks.
- A rank without the pipe, or one that closes all its descriptors, ends at most 20 s after it notices its agent's death.
- With `--library system` there are no links to wait for.

**Test.** `tests/launch/restarts/test_edges.py`. Each rule's test fails without it, with the symptom above. The two of pure silence are expected to fail. A pulled port of the tests' bridge
still carries packets to the bridge's host, so `power_off` alone lets the front see the connections close.
