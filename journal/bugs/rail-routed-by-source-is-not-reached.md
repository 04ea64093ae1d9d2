# A job cannot start on a network that is routed by source

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** With `--interface eth1` a job cannot start on a fast network that is routed by source address. With `--interface eth1,eth1` it runs.

Each of three hosts has its eth1 on a subnet of its own, behind a router. As is usual for such rails, the route to the others is in a table that
`ip rule from ADDRESS` chooses, and the default route is on the management card. Sluice listens on eth1's address,
but dials from none, so the kernel takes the default route. The job waits for --join-timeout and exits with 75, "could not be reached", for which
the manual's cure is the option that was given.

How often: 3 of 3 runs.

**Promise.** And launching.md: "`--interface ib0` chooses another network".

**Cause.** find_cards (src/launch/net/cards.cpp) returns no cards for a single name, so set_out_on (src/agent/cards/own_cards.cpp) has no address to bind.

**A fix to try.** With any --interface, set out from that card's address.

**Test.** Expected to fail: `tests/reproductions/rail-routed-by-source-is-not-reached`, in `make test-open-bugs`.
