# With `rp_filter=1`, only one card of a subnet is used

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Three machines have two cards each on one subnet, with the arp_ignore=1 that cards.md advises, and with rp_filter=1, which is the
default of RHEL and its relatives. The second card carries nothing. When the first dies, the job fails with "was silent for 20.0 s" (3 of 3 runs).
With either setting alone both cards are used, and the job goes on: so there the manual's advice is what breaks it.
With arp_filter=1 and no routes by source, the second card carries nothing either, though the job outlives the first.

**Promise.** The manual (cards on one IPv4 subnet are all used if arp_ignore is 1 or they have link-local addresses; here both hold), and .

**Cause.** answers_arp_for_others (src/launch/net/cards.cpp) takes either setting for proof that a socket bound to its card will do, so
add_link_local_ports adds no rail. But by the kernel's ip-sysctl.rst, strict rp_filter drops whatever comes by another card than that of
the route back, ARP included, and arp_filter needs routes by source, or else the first card answers for both addresses.

**A fix to try.** On a shared subnet, always offer the link-local rails, which are only guesses until they answer. Name rp_filter in cards.md.

**Test.** Expected to fail: `tests/reproductions/strict-reverse-paths-leave-one-card`, in `make test-open-bugs`.
