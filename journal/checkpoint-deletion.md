# When a checkpoint may be deleted

**The problem.** A restore deleted all but the checkpoint that it had chosen, and a job's end all that was older than itself. Both took what they could see for all that there was. Testers found a dozen ways to lose a confirmed commit by that.

**The rule.** A copy goes by a newer commit of its lineage, by the user, or after an exit code of 0. `rules/choice.cpp` has the proofs that count.

| What | The proof | When |
|---|---|---|
| A draft | Its shelf's ledger of the same epoch is behind it, and no other names it. A commit succeeds only once all machines have noted it | before the fetch, since it may have filled the disk |
| An older checkpoint | A newer one of its lineage has been read, or committed | after that |
| A newer one that was not whole | The next commit | after that |
| Another lineage | `FRESH=1`, or the mark of its finished job | before the fetch |

So a shelf may now have several ledgers.

## One exception

Keeping the remains of a lost checkpoint takes up to six times a machine's files, where the manual asks for four. With room for 2.5 times the files of a job on one machine, no commit ever succeeded again.
We could refuse, but a restart has nobody to ask. We could move the remains to the shared folder, but that takes as long as a shared copy, in the middle of a restart.
So they give way, with a line, if a commit lacks the room. So does the copy on a drained host, which the drain had already replaced.

## Under other launchers

Each rank used to note its own exit code, and the next run added up what it could see. Five finds came of that, and a wrapper's failure can never be seen from within. It is deleted.

| How a script says that its job has finished | |
|---|---|
| A call in the program | It comes before the exit code too |
| The same command again, with a setting | It finds the right folder without a name. But the program would start, and may truncate its output before its first call |
| **`sluice finished`, on each machine** | It needs the job's name or folder, and the library's mark that the ranks got to their end without a signal |

Marks of format 1 are believed as that release believed them. Ignoring them would resume a finished job with nothing to compare.

## Wrong guesses

- We took a restart to keep its lineage. One that starts from nothing draws another, so the lost attempt's draft was a stranger's, and stayed after the job's end in 4 of about 100 runs. The end now removes proven drafts of any lineage.
- The desk's descriptor first reached only jobs of one machine, since a keeper's child closes all that are marked close-on-exec. The cases' controls showed that at once.
