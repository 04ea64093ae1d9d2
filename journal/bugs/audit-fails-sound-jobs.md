# Two checks of the audit can fail a sound job

**How it showed.** The scenario `fragments-merged` timed out on a busy host, and seed 9035 once exceeded the checker's limit on memory.

**Cause.** Neither is a fault of the runtime.

The scenario wants one second in which 600 KB of long datagrams reach the collector. It passed at once in jobs of 100 steps a second or more. Beside 30 busy processes on 3 cores
it made about 20, went on at that pace, and had at most 231 KB in any of 44 tries. Such steps are longer than the 20 ms after which a datagram is repeated, and a repeat
closes a one-way shortcut for a second. From outside, that looks just like the bug which the check is there for, that fragments are never joined.

The limit on memory covers the client's own buffers and the libraries' code, [which the audit describes](../audit.md#the-job-that-failed). We ran that job again without faults, with
a client that counted its buffers and mapped the long ones apart. Less those and the code, its ranks grew by 15 to 18 MiB in 639 steps and by 17 to 20 MiB in 3,442. That rest is a high-water mark, and includes
what the client has touched of its 16 MiB for buffered sends.

**Fix.** Neither check has been changed, since we found none that is as strict and also sound. So both can fail again. Neither job is part of `make test`. The audit's README now says what the
scenario needs, and so does its complaint.

**Test.** `fault.shortcuts.OnTheNetwork.fragments_that_arrive_as_one_read_are_told_apart` fails at once if a merged read is not split, as we saw by planting that bug.

**Cost.** None.

**What failed on the way.** Mapping the client's long buffers apart lowered the largest growth only from 47.5 to 45.8 MiB, where 50.5 are allowed. Subtracting the counted buffers
leaves a rest that is about as large as the checker's sum for Sluice, so that check would fail more often than the present one.
