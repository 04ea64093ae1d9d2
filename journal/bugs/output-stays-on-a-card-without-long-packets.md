# Output stays on a card that drops long packets, which ends the job

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Four hosts have two cards each, and the job is started with --hosts and --interface c0,c1. The third host's first card begins to drop
long packets, as behind a port with a wrong MTU. Sluice says that it "goes on without that rail", and its links do. But the ranks print
lines of 2 KB, and the job is lost (3 of 3 runs): in its first minute it fails with 75, "machine 2 was silent"; later it stands still with no
word; and with --restarts that host is given up. It goes on if the card dies outright, or if the lines are short.
Under --join the job goes on, but it cannot be restarted after a rank's crash: "too few machines are in reach".

**Promise.** "the job goes on while each machine has one that works"; cards.md names the rail that "dropped only long packets".

**Cause.** A keeper's line to the front stays on that card. WayFinder::advance (src/launch/net/way_finder.cpp) moves only if its own way
misses a knock, and a knock is a short packet. Each new call then sends the same long output first, with the pulses behind it.
The calls between the keepers of a --join use the same class, and a restart's plan is probably their first long message.

**A fix to try.** Move to another open way when a line has stayed silent over two calls, whatever the knocks say.

**Test.** Expected to fail: `tests/reproductions/output-stays-on-a-card-without-long-packets`, in `make test-open-bugs`.
