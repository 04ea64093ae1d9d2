# With libfabric's `tcp`, one flipped bit can crash a rank

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** With --bulk libfabric:tcp, one flipped bit in one packet kills a rank with SIGSEGV, and the job ends with 139 (3 of 3 runs).
The bit is in the provider's own header, which is the first thing in each of its TCP messages. Random damage finds such bits by itself:
when 2% of the packets had a bit flipped in their first 64 bytes, 2 of 10 jobs of four machines crashed within 20 s, and 2 more hung
with no error. In the one that was looked at, a rank had spun inside fi_cq_read for 31 s.
Damage anywhere in 0.5% of the packets crashed a recorded job within 7 s.
The same faults only delay a job on --bulk tcp. Seen with Debian's libfabric 1.17, as tcp;ofi_rxm.

**Promise.** With "packets that are lost, corrupted, duplicated or reordered: the job is only delayed". security.md adds that the
tags catch "the corruption that TCP's checksum misses", and rdma.md that "only the links decide that a job has failed".
Nothing ends the hang, since the rank's watchdog goes on answering for it.

**Cause.** The provider trusts its header, and acts on it in RdmEndpoint::take_completion (src/rank/libfabric/rdm_endpoint.cpp) before
FabricPath::on_datagram can check any tag. The tests damage packets in a stand-in library, or at a fixed place in the payload.

**A fix to try.** Sluice cannot make the provider safe. So have tcp and net need ",trusted" too, and say in limits.md and rdma.md that damage which
the fabric misses can end the job. Let the watchdog fail the job when one call of the provider has not returned for --silence-limit.

**Test.** Expected to fail: `tests/reproductions/damaged-bit-crashes-a-libfabric-rank`, in `make test-open-bugs`.
