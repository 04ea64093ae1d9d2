# The death of the front's first card ends the job, if its cards share a subnet

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Four hosts have two cards each on one subnet, with IPv6, or with IPv4 and the arp_ignore=1 that cards.md advises. The job is started on
the first with --hosts and --interface c0,c1. That host's first card is unplugged. Sluice says "reaches no machine through c0, and goes
on without it", and the ranks do go on, but the job is lost (3 of 3 runs). In its first minute it fails after 20 s with 75, and blames a sound
machine. Later, a program that prints stands still, and one that does not finishes and then exits with 75.
It goes on if the card is another host's, if the cards have a subnet each, or under --join. But there, after that fault at
machine 0, a job with --restarts cannot be restarted: "too few machines are in reach".

**Promise.** "the job goes on while each machine has one that works", and "one of several cards dies: the job is delayed by about a second".

**Cause.** The front has one listener on every address, which is bound to no card (src/launch/front/switchboard.cpp). On a shared subnet its
answers to a call at the second card follow the route, and so leave by the first, which is dead. Every knock of WayFinder::advance goes
unanswered. The agents avoid that by a bound listener for each card (listen_on_cards in src/launch/net/cards.cpp). The doors of a
--join listen as the front does (PeerNetwork::PeerNetwork in src/launch/peers/peer_network.cpp).

**A fix to try.** Let the front and the doors listen with listen_on_cards too, beside the listener for every address.

**Test.** Expected to fail: `tests/reproductions/fronts-dead-card-ends-the-job`, in `make test-open-bugs`.
