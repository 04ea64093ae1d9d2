# Fixed tables that drop an entry

**Problem.** A list of probed messages [dropped its oldest entry](bugs/over-1024-probes-are-forgotten.md), and a receive then got the wrong message.

**Rule.** A table may drop an entry only if what it knew can be had again, if forgetting leads to the safe answer, or if it only feeds a report.

**Method.** We searched `src/` for an erase beside a test of a size, for the words oldest, evict and forget, and for the 133 constants named like `kMost...`, and read the places that drop something.
This is by reading. A ring with none of those marks would have been missed.

| Table | Size | What forgetting does | Verdict |
|---|---|---|---|
| `Sightings` | 1,024 | a wrong message | **fixed** |
| Fortran's packed copies, `fortran/packed_copies.cpp` | 256 a thread | a request on a copy that is still alive goes unwatched | **breaks the rule;** not reproduced |
| `PatternCache`: polled patterns and their offers | 256 and more | the query is sent again | safe |
| a held channel's answers "no match", its tag hints, the spare offer and late data | 4,096 hints | the same | safe |
| `ArrivalQueue`'s bookmarks | 8 | a longer walk | safe |
| a collector's fetched data, and early pushed data | the pool; 4 MiB | it is sent again | safe, now that [no request is left open](bugs/received-buffer-is-still-read.md) |
| `CollectorRole`'s recent senders | 27 | a guess about speed | safe |
| claimed context ids | 256 | a claim below the forgotten ones is refused, and tried again | safe |
| `StrayCalls` | 1,024 | a forgotten call counts as one of any function | safe |
| texts of recent error codes | 64 | the class stays in the code; the details are lost | a report |
| a link's `Outages` and `OwnFaults` | 256; 16 | an old short fault no longer explains a silence, so a job could be failed early | needs over 256 different outages, or over 16 of a machine's own, within one silence |
| a joining host's calls; dials and probes; strangers at a door, a lobby or the metrics | 6 to 256 | the caller calls again | safe |
| a file's labels | a few dozen | only those that lead to no note go | safe |
| open status questions; requests for stacks | 64; a few | a question gets no answer, or stacks are taken again | a report |
| the log of recoveries; the pool's history | 1,024; 256 | fewer are listed, or steps get coarser | a report |
