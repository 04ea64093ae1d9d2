# Three places in which the documents said too much, or too little

**How it showed.** By reading them beside the code.

**Cause.** The architecture had at most 24 MiB in flight to a machine, but data on the ranks' own connections needs no credit. P3 said that the whole job is
drained, but RDMA reads and data behind a full window are not. The limits did not say that GPU buffers are unsupported, or that the code has never run on ARM.

**Fix.** [The architecture](../../docs/architecture.md), P3 in the README and [the limits](../../docs/limits.md) say these things now. The code stays as it is. That data belongs to
receives which have matched, so it cannot overflow a pool, and to wait for it would be to wait for a rank.

**Test.** None, since no code has changed.

**Cost.** None.
