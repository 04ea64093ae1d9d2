# A rank's children inherit some of libfabric's descriptors

**Found by.** The developers, who had written it down as a limit.

**How it showed.** With libfabric's providers `net` and `tcp`, a rank's child processes inherit some of the provider's descriptors and connections.

**Why it is no bug.** No page promises otherwise, and [rdma.md](../../docs/rdma.md) says that they do. The children belong to the same user, from whom
[nothing is protected](../../docs/security.md#what-is-not-protected). A connection that a child keeps open cannot hide a rank's death, which its agent learns from the process itself.
A read that stays silent is finished over TCP.

**Test.** `tests/libfabric/test_libfabric.py` covers the sockets that are kept from children.

**Review.** A second reader agrees with this argument, and ran nothing for it.
