# Before Linux 5.7, an ordinary user's job uses only one card of a subnet

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Before Linux 5.7 only root may bind a socket to a card. An ordinary user's job on two cards of one subnet, with the arp_ignore=1 that
cards.md advises, then sends by one card without a word, and fails when that dies (3 of 3 runs). Without arp_ignore it uses both, and goes on.
installing.md names no least kernel, and allows RHEL 8. The case refuses SO_BINDTODEVICE through LD_PRELOAD; no old kernel was run.

**Cause.** look_for_shared_subnets (src/launch/net/cards.cpp) leaves the link-local rails out where it means to bind, and all callers
of bind_to_device (src/agent/cards/own_cards.cpp) ignore its result.

**A fix to try.** That of strict-reverse-paths-leave-one-card: on a shared subnet, always offer the link-local rails too.

**Test.** Expected to fail: `tests/reproductions/old-kernel-leaves-a-user-one-card`, in `make test-open-bugs`.
