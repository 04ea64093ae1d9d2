# The controller knows where the copies are

## The problem

The checkpoint library placed copies, the controller chose machines, and neither knew of the other. So [two drains](bugs/second-drain-takes-the-only-copy.md), [one outage](bugs/one-outage-seats-spares-for-both-holders.md) or [a rerun](bugs/rerun-leaves-the-checkpoint-on-its-spares.md) lost a checkpoint that was whole on sound hosts.

## The design

Each keeper lists its own shelf twice a second and when its ranks end, and puts the ranks whose pieces it has into its account. `CopyMap` answers two questions from those lists: whether the job can do without some keepers, and who needs a seat.
Machines of one attempt count as having the same checkpoint even if they report different commits. Otherwise a job that commits every 50 ms would never look whole, and each commit would cost every keeper a message.

These options were weighed by reasoning, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where the copies are | Compute them from the library's placement | No. It is wrong after a failed copy, a wiped disk, or any change of the placement |
| | Each keeper reads its shelf | Chosen |
| A second drain | Grant it if the lists allow | Not enough. A commit for the first drain may be under way, with other holders |
| | Tell the ranks at once, and take the drain back if the commit has missed it | No. Leaving is final everywhere else, and the operator would have had a yes |
| | One drain for each restore | No. Eight notices would cost eight restarts |
| | It waits for the ranks' end, and is judged then | Built first, and wrong by itself: [the commit did not hear of it](bugs/waiting-drains-are-hidden-from-the-commit.md) |
| | The same, but its desk has the notice at once | Chosen. The restart waits half a second after each, so five drains together cost one restart in the simulator |
| A holder without a seat | Its keeper serves the files | No. That is a second way to restore |
| | It takes the seat of a machine that holds nothing needed | Chosen |
| How a spare finds the job's folder | Compute the job's identity | No. That depends on the ranks' own command lines |
| | The first ranks tell, and wait for a verdict | No. A program would load twice. It would cover a folder that only a wrapper names |
| | Keepers label their shelves, by the job's name or command | Chosen. A wrong match can only choose a seat |

A drain can now take as long as the next attempt needs to restore, so `sluice drain` says why it waits and has no limit from then on. A stop goes ahead of it.

## The simulator

The simulator of launches now has disks, and ranks that go through a restore and a commit stage by stage, with the library's own `choose`, `Fetching`, `Layout` and `may_delete_locally`.
A seed draws up to seven drains, stops, shutdowns, cuts and losses, with or without the disk, a third of them under 0.7 s apart. A job that fails is requeued twice on the same disks. Two things are checked:

- A drained host loses its disk as its ranks end. That never takes the last copy, unless another disk was lost since about when the drain was asked for.
- No restore misses a confirmed commit that is whole on hosts which have been sound for 20 s.

Three planted bugs fail it: keepers that report nothing, that list no pieces, and spares that do not look.
The guess was that `--join` would need nothing more than a front. [Its orders had to lapse](bugs/late-order-to-leave-takes-the-only-copy.md).

| Seeds | Result |
|---|---|
| 160,000 under `--join` | One [host that was back got no seat](bugs/returned-host-still-counts-as-leaving.md). Ten jobs [ran on after a stop](bugs/stop-is-confirmed-before-it-reaches-the-ranks.md) with machines that were started afresh. One failure was the check's own, which counted a draft that no ledger named |
| 140,000 of those again, with the mends | None fails |
| 900,000 with a front | One drain took the only copy: a commit had been cut short, and the drain had guarded only that one. It now also guards the newest that is whole |
| 300,000 with a front, with that mend | None fails |
| A million under `--join`, later | Four [drains took the only copy](bugs/drain-beside-many-cuts-takes-the-only-copy.md), two [passed one over](bugs/spare-one-commit-ahead-is-passed-over.md), and two jobs [gave up](bugs/keepers-give-up-while-controllers-change.md) |
| The same million, with those mends | 79 [run on after a stop](bugs/stop-is-forgotten-by-a-keeper-that-was-away.md). In seed 462075 spares replace three sound machines as a cut heals, and the job finishes |
| A million with a front | None fails |

It has no shared folder, no second job and no full disk, and the order of the stages follows the library by hand.

## What is left

- A host that was rightly drained does not come back if the other holder is lost before the ranks' last commit.
- The wait for a lost holder is made even if the shared folder has that very commit, which the controller does not know.
- At a rerun the job waits only 5 s for a spare's first call, unless the others' lists show that something is missing.
