# A list of hosts whose sizes change over 63 times is refused

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A list of hosts of two sizes is refused once the size changes more than 63 times, also if the scheduler has written it.

What a user does: runs `sluice run ./program` in a job of PBS whose nodes give it unequal numbers of slots, or with such a
--hostfile. Here 66 hosts have 2 and 1 slots in turn. A mixed or fragmented allocation of the users' 512 nodes changes
size far more often.
What happens: exit code 2, "the number of slots changes over 63 times in ...; sort the hosts by it" (every run). The same
hosts run when sorted, but that moves the ranks. They also run unsorted if any one host is named twice.

**Promise.** README, "run on several machines: --hosts a,b, or nothing more in a job of Slurm, PBS or LSF", and
docs/launching.md, "Ranks fill the slots in order". No page names this limit. docs/other-launchers.md allows "any placement"
with up to 63 different numbers of ranks, and this one has two. The refusal is clear, so the severity is low.

**Cause.** place_ranks in src/cli/run/spreading.cpp refuses when JobShape::of needs over kMostBands bands, although order_ranks
in the branch above sorts the machines by size and keeps the ranks' numbers.

**A fix to try.** Call order_ranks there too, in place of refuse_usage.

**Test.** Expected to fail: `tests/reproductions/mixed-hosts-over-63-changes-are-refused`, in `make test-open-bugs`.
