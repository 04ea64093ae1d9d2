# libfabric's software providers took all of a program's descriptors

**How it showed.** With `--bulk libfabric:net`, a collector that had swapped large messages with 24 peers under
`ulimit -n 64` could not open its result file. At a limit of 1,024 that took about 490 peers.

**Cause.** The providers `net` and `tcp` keep a socket for each peer of each endpoint, and the RDMA path had no limit on
peers.

**Fix.** On those providers the device admits peers up to a sixteenth of `ulimit -n` each way. The others' messages take
the TCP path, which has its own limit. A peer is never evicted, since only closing a whole endpoint frees its sockets.

**Test.** `libfabric.libfabric.Reads.many_peers_leave_the_program_its_descriptors`.

**Cost.** At a limit of 1,024, a rank's 65th peer no longer uses these two providers. Hardware providers are unaffected.

**Review.** The reproduction and the tests pass. Six jobs of 24 ranks with random traffic under `ulimit -n` of 64 and
128, where only 4 or 8 peers are admitted, lost nothing.
