# The list of machines travels down the tree

**Problem.** The join's machine 0, and a front likewise, sent every machine the names and addresses of all N. That is 25 N² bytes, each packed
and encrypted by one thread: 3.9 GB for [12,500 machines](a-hundred-thousand.md).

**Measured first.** `bench/join_cost` gives machine 0's processor time in a join on loopback. These are medians of three alternating runs on a busy host.

| machines | the whole list to each, ms | first contacts only, ms |
|---|---|---|
| 512 | 146 (138 to 150) | 134 (130 to 164) |
| 4,000 | 2,417 (2,331 to 2,548) | 1,077 (1,031 to 1,266) |

So at 512 machines the list never mattered. At 4,000 it was over half of the join. What is left is 0.27 ms a machine at both sizes, and is the key exchange.

| Option | |
|---|---|
| Guests fetch the list from their parents | It needs a second port on each guest, served while its agent starts, and a fallback for a parent that is frozen or gone. Each is a new way for the join to fail. |
| Compress it | It stays quadratic, and a cloud's names and addresses are random. |
| Give each guest only its parent and children, and dial the grid later | It is linear, but the start gets two rounds of dials, and the grid's links would not carry the news of an early failure. |
| **Give each guest its first contacts, and let the agents pass on the rest** | Chosen. The join's messages, seats and repeats stay as they were, with a shorter roster. |

A machine's *first contacts* are those to which its links must be up before the job starts: its row, its column, and its neighbours in both trees. That is about 2 √N.
Machine 0 sends the whole list down the tree when it is about to pass the start, so every link that the list needs is known to be up. It lies just ahead of `kStagePassed` on
an ordered link, and no rank runs until every machine has had that word. So nobody waits for the list, and it has no timer or failure of its own.

The deputy gets all of it from the launcher, since it may have to write the report of a start that failed.

**A trap.** `Tree` and `Grid::neighbours` each looked at all N machines. Asking them for every guest would have replaced N² bytes by N² divisions.

**Checks.** The simulator's wire now knows only the first contacts until it is told more, and fails a seed that dials or pings any other machine.
By hand, in a join of 49 machines: one that was paused for 8 s across the roster only delayed the job, and one that was killed then was named by all others within 16 s.

**Left.** `--join` with `--restarts` still sends each keeper the whole plan. Any keeper may have to lead the next attempt, so each needs all of it.
