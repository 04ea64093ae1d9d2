# Who asked for the end

**The problem.** The manual tells a program to answer SIGTERM with a checkpoint and exit code 0. A host's shutdown sends the same
signal as a user does, so the ranks' codes cannot tell a wanted stop from a job that is half done. The launcher guessed in four places: from the restarts that were left, from
which keepers had ever had the signal, from whether its own child had died of it, and from how near its own clock was to the time limit. Testers broke each guess.

**The rule.** A stop is the user's only with evidence. Without that it is one machine's, which is a loss. `StopRequests` holds the evidence, and its `asker` gives the verdict.

| Evidence | Asker | Ending |
|---|---|---|
| any machine's or the front's clock has reached the limit | the time limit | 124, and no restart |
| the front had SIGTERM; with `--join`, every working machine's `sluice run` had it | the user | the ranks' own code |
| two or more hosts had it, and no working machine or living spare was left out | the user | the same |
| under `srun`, every working keeper had it from its parent, which is Slurm's step daemon | the user | the same |
| anything else, while that machine's ranks ran or within a second of their end | that machine | a restart, or 75 |

A front collects the record from its keepers and agents. Without a front, the agents add theirs up in the last stage's fan-in, so that all reach one verdict.

**Options that were turned down.**

- *Taking SIGTERM to one `sluice run` of a `--join` for the user's stop.* That was the rule until 0.2.0. The sweeper told it from a shutdown: it blocks SIGTERM and has a session of its own, so the
  signal is pending there only if it went to every process. But [an eviction signals only the command](bugs/eviction-under-join-ends-the-job.md).
- *Going by the working machines alone.* Two of them may shut down while two spares wait, and that job can go on. Spares are ignored only if Slurm has sent the signal.
- *Agreeing on the verdict between the peers of a `--join`.* Their news only rises from "failed" to "over", and a machine that shuts down cannot wait for a round of it.

**What failed on the way.** At first the news of a termination said only whether it was the time limit's. With `--join --restarts`, a rank on a *sound* machine then got SIGTERM, its handler exited with 1, and
its agent blamed the job before the other's verdict came. Two tests of the table failed on that. The news now carries the first machine's whole record.

**What it cannot tell.** A shutdown that signals only a front, as a container's runtime does, or every host at once, looks exactly like the user.
And Sluice does not see a signal that only the ranks have had. It [waits 2 s](bugs/shutdown-that-reaches-ranks-first-exits-0.md) for its own.

**Cost.** With `--join`, a job that the user stops ends up to 2 s after the signal, since a machine waits that long for a SIGTERM of its own. A scheduler that takes longer than that, and than the checkpoint, to
signal all hosts of a `--join` gets 75 or 143 in place of 0. Each stage's record is 16 bytes longer. No message's path changes.
