# A stranger on the fabric can disturb a job that uses libfabric

**How it showed.** docs/security.md admitted it, and two tests now show it. A read that outlasts its send saw what the program had put into
the buffer since, and would crash the rank if the buffer was unmapped. And 300 idle callers at each port of the provider `net` left a rank
with 256 descriptors unable to open a file.

**Cause.** A fabric authenticates nobody. A provider accepts connections and serves reads by itself, and tells us of neither.

**Fix.** For the first only. The sender exposes a copy of each piece, in memory that belongs to the library. So a stranger reaches no buffer
of the program's, and learns none of its addresses.

**Still open.** A stranger who has a key can read those copies. That is data of messages, which are not encrypted on any path. And a stranger
can use up the provider's descriptors or memory, or reach its bugs. We found no way to prevent that through libfabric: a reliable datagram
endpoint has no event at which to refuse a caller, and `verbs`, `net` and `tcp` take no `auth_key`. Connected endpoints have that event, but
only after the provider has accepted the socket and parsed the request, and EFA and Slingshot have none. A filter by address on the listening
socket would cover only the two providers that are there for testing, and not other users of the job's machines. It was not built.

**Test.** `Strangers` in `tests/libfabric/test_libfabric.py`. The test of idle callers is expected to fail.

**Cost.** With `--bulk libfabric`, one more copy of each large message, at its sender, and up to 16 MiB a rank. As much memory is locked as before.
