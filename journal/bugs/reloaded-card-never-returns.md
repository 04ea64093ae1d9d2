# A card that was removed and added again is never used

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Three machines have two cards each on one subnet. One machine's first card goes away for 3 s and comes back with the same name and
addresses, as when its driver is reloaded or a cloud's interface is attached again. Sluice never uses it again. When the second card dies
9 s later, the job fails with "was silent, and refused connections for 11.0 s", although the first works (3 of 3 runs).
It goes on if the first card is only down for those 3 s, or if the cards have a subnet each.

**Promise.** "the job goes on while each machine has one that works", and a rail "returns after answering for 1 s".

**Cause.** On a shared subnet the listeners and ping sockets are tied to the card's index, by SO_BINDTODEVICE with arp_ignore=1 and by the
scope of a link-local address without it. look_for_shared_subnets and listen_on_cards (src/launch/net/cards.cpp) look the index up once.
A card that comes back has a new one, so its address refuses every call, and the machine's own dials fail.

**A fix to try.** While a card counts as dead, look its name up again every second, and open its sockets anew if the index has changed.

**Test.** Expected to fail: `tests/reproductions/reloaded-card-never-returns`, in `make test-open-bugs`.
