# A stranger on the fabric can disturb a job that uses libfabric

**Found by.** The developers, who had written it down in the page on security.

**How it showed.** docs/security.md admitted it, and two tests now show it. A read that outlasts its send saw what the program had put into
the buffer since, and would crash the rank if the buffer was unmapped. And 300 idle callers at each port of the provider `net` left a rank
with 256 descriptors unable to open a file. `ofi_rxm` also kept 150 to 280 MB of a stranger's messages after 2 s, and about 20 KiB for each connection.

**Cause.** A fabric authenticates nobody. A provider accepts connections and serves reads by itself, and tells us of neither.

**Fix.** The sender exposes a copy of each piece, in memory that belongs to the library. So a stranger reaches no buffer
of the program's, and learns none of its addresses. And with the providers `net` and `tcp`, a rank counts the callers at a port whenever one has come. If
they are more than its peers can be, it hangs up on those that the provider has never answered, and if need be on all.

Ranks never send each other a message through libfabric. So each endpoint has a receive posted for any plain message, and one for any tagged message. If either
completes, the rank closes both endpoints, which frees what the provider has kept, and its large messages take TCP from then on.

**Other providers are refused,** unless the user adds `,trusted` to `--bulk` and so states that no stranger can reach the fabric. With them we cannot count the connections, and each takes memory or a descriptor. A reliable datagram
endpoint has no event at which to refuse a caller, and `verbs` takes no `auth_key`. Connected endpoints have that event, but EFA and Slingshot have none.
Another way is to close the endpoints when the rank's memory grows during the provider's turns. That needs a device to set its threshold on, and it was not built.

A stranger who has a key can read the copies. Our keys are random, but a verbs device chooses its own. The stranger then also needs the copy's address, which is
random and crosses the links in the clear. Encrypting the copies would close that, and was not built, since no path keeps messages private. A stranger can also reach the provider's bugs.

**Test.** `Strangers` in `tests/libfabric/test_libfabric.py`. `sockets` stands in for the providers that are refused. Jobs on `net` and `tcp;ofi_rxm` also
finished beside strangers who sent messages of 0 bytes to 4 MB, reads with a wrong key, or damaged headers. The receives were not tried on `verbs`.

**Cost.** With `--bulk libfabric`, one more copy of each large message, at its sender, and up to 16 MiB a rank. As much memory is locked as before.
With `net` and `tcp`, each turn of the provider takes one more system call. One message from a stranger keeps a rank on TCP for the rest of the job.

**Review.** Of the copies: their test passes, and beyond that they were only read. The reviewer then wrote the limit on callers.
With it, jobs on both providers finished beside 600 callers that sent nothing, one byte, junk, or the start of a handshake.

Another reviewer called every rank's ports 3,000 times in all, throughout jobs of four machines with 256 descriptors, on both providers. The callers were idle, or sent a header like a
handshake's. All data was right, no read fell back to TCP, and no rank was seen with over 77 descriptors. Hanging up on answered callers was only read.

A third sent plain and tagged messages to each port of a rank in the middle of checked exchanges of 3 MB, on `net` and `tcp;ofi_rxm`. All eight jobs finished with the right data, and no exchange took over 40 ms.
The lower limit on callers was only read.
