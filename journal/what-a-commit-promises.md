# What a commit promises

**The problem.** Independent testers showed a dozen ways in which a commit succeeded and its restore did not, or gave a wrong sum. The rule is now that a commit succeeds only if a restore of it would. This entry has the four choices in that which were not plain.

## Messages on their way

| Option | Why not, or what it costs |
|---|---|
| A rule in the manual | The library chooses the moment, and the users' collectors are late by design |
| Save the messages too | It needs the program's communicators again after a restart. That is a feature |
| Probe for messages in the commit | It sees one communicator, and nothing that is still on the wire |
| Count in the protocol | It would count collectives, files and windows. It would also take a message that has filled an `MPI_Irecv` for received, though the program has not seen it |
| **Count in the MPI calls** | One addition for each send and each receive, and one sum for each commit |

A receive counts when the program learns that it is done. So does a nonblocking collective, which we had first left out. One-sided operations have no receive, so `begin` completes them instead: refusing would depend on the timing. On MPICH nothing counts, and the first commit says so.

**When to end the job.** We first ended it at the third refusal in a row. A collector that is late at half of all commits would meet that within minutes, though it is well protected. So the limit is 3, and 2 more for each doubling of the checkpoint's number: 23 after 600.
We had also not thought of short intervals. The tester's own control, a job of 2 s with a checkpoint every 200 ms, was ended. The refusals must now span 10 s too.

## A drain's copies

The commit used to pick its holders among the machines that stay. That needs five times a machine's files, and up to as many times as there are machines.

| Option | Room | |
|---|---|---|
| Spread the copies over all that stay | 5 in a job of four machines | enough only for large jobs |
| Drop the old second copies first | 4 | a loss during the commit takes the checkpoint |
| **Commit as usual, free the old one, and then move** | 4, while half of the machines stay | a leaving machine sends its files up to three times |

The last also serves a drain whose commit has failed, and notices that come late, which had their own code. Its price is that a machine and its holder, if both leave, must live for two transfers and not one.

## Racks

With three machines in one rack and one in another, copies across racks load the lone machine threefold. Always doing so would send 500 machines' copies to one. So a machine holds at most four machines' copies, and only while it has room for one more checkpoint beside them.
A test with little room found a leak in the first form: once the job had gone back to equal loads, the extra copies' files were kept for a reuse that never came.

## A shared folder that hangs

A probe before each use leaves a gap, and a deadline for a whole copy cannot fit both 1 MB and 1 TB. So each use runs on a thread, and is given up when it has *stood still* for 15 s and 50 ms for each rank. A copy is given up only when no rank's copy moves.
It is synced every 8 MiB, since otherwise the page cache takes it all at once and the last sync stands still for the whole time. A hang that begins before the first commit costs that commit one such wait, because its ledger must be in the folder. Later commits do not wait.

## What it costs

`bench/checkpoints/run.py speed` and `bench/interface_cost.c`, on an idle EPYC of 32 cores, three runs of each commit in turn. Two machines have 8 ranks each, and links of 25 Gbit/s.

| | `960cbcf4` | `3e23a140` |
|---|---|---|
| a commit of 1 MiB a rank, in ms | 6 | 7 |
| of 26 MiB | 80 to 85 | 81 to 85 |
| of 256 MiB | 732 to 749 | 733 to 741 |
| a restore of 256 MiB | 359 to 371 | 377 to 395 |
| a blocking send to oneself and its receive, in ns | 129 to 130 | 135 to 137 |
| a nonblocking exchange | 140 to 141 | 139 to 140 |

A sum, which counts nothing, rose by 3 ns too, so part of those 6 ns is the layout of the code. We did not time a drain, or a local folder on a disk, which now pays for its syncs.

## Under a real limit on memory

`make audit-guests` runs three commits of each of twelve sizes, in a guest whose cgroup allows 110 MiB. All succeed with small files. With larger ones the second is refused at `begin`, or the first before its copies, and the kernel kills nobody.
That took a fix. Where the copies only just fitted, a rank was killed in one of two runs that ended, since the check left nothing for the buffers and sockets on their way. It now keeps 16 MiB for each rank.
Our first program for that was killed all the same, since it built each file twice in its own memory. We thought of keeping room for the ranks' peak use. But a job that asks for just its peak at the start would then never commit, so the manual names the case instead.
