# A stranger on the fabric can disturb a job that uses libfabric

**How it showed.** docs/security.md admitted it, and two tests now show it. A read that outlasts its send saw what the program had put into
the buffer since, and would crash the rank if the buffer was unmapped. And 300 idle callers at each port of the provider `net` left a rank
with 256 descriptors unable to open a file.

**Cause.** A fabric authenticates nobody. A provider accepts connections and serves reads by itself, and tells us of neither.

**Fix.** The sender exposes a copy of each piece, in memory that belongs to the library. So a stranger reaches no buffer
of the program's, and learns none of its addresses. And with the providers `net` and `tcp`, a rank counts the callers at a port whenever one has come. If
they are more than its peers can be, it hangs up on those that the provider has never answered, and if need be on all.

**Still open.** A stranger who has a key can read those copies. That is data of messages, which are not encrypted on any path. And a stranger
who speaks the provider's protocol can use up its memory, or reach its bugs. `ofi_rxm` kept 150 MB of a stranger's messages after 2 s.
We found no way to prevent that through libfabric: a reliable datagram
endpoint has no event at which to refuse a caller, and `verbs`, `net` and `tcp` take no `auth_key`. Connected endpoints have that event, but
only after the provider has accepted the socket and parsed the request, and EFA and Slingshot have none. A filter by address on the listening
socket would cover only the two providers that are there for testing, and not other users of the job's machines. It was not built.

**Test.** `Strangers` in `tests/libfabric/test_libfabric.py`. The test of a stranger's messages is expected to fail.

**Cost.** With `--bulk libfabric`, one more copy of each large message, at its sender, and up to 16 MiB a rank. As much memory is locked as before.
With `net` and `tcp`, each turn of the provider takes one more system call.

**Review.** Of the copies: their test passes, and beyond that they were only read. The reviewer then wrote the limit on callers.
With it, jobs on both providers finished beside 600 callers that sent nothing, one byte, junk, or the start of a handshake.

Another reviewer called every rank's ports 3,000 times in all, throughout jobs of four machines with 256 descriptors, on both providers. The callers were idle, or sent a header like a
handshake's. All data was right, no read fell back to TCP, and no rank was seen with over 77 descriptors. Hanging up on answered callers was only read.
