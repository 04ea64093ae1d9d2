# Joining machines into a job

**Problem.** 1,000 machines, started in any order, must learn each other's addresses and a fresh key
within a few seconds. Machine 0 pays about 0.15 ms for each packet, and anyone can reach its port.

**Design.** A star, with three messages: machine 0's nonce, the guest's application, and the roster. ([A fourth](bugs/long-cut-joins-the-next-job.md) has since come before the roster.)
That is about ten packets for each guest with TCP's own, so an estimated 1.5 s of machine 0's time if
all come at once, and 25 MB of rosters. Passing the roster down a tree would save about 0.1 s and need
a second kind of connection; it was not built, but [the agents now do it](machine-list.md). Guests that come before machine 0 call again after up
to 0.6 ms for each machine of the job, so that refusing them takes a third of its core at most.

**Figures.** 1,000 `sluice run` on one busy 32-core host, machine 0 started last: 2.1 s from its start
until a barrier and `MPI_Finalize` were done and it had exited. Not yet measured on separate machines.

**Choices.**
- Machine 0 keeps its port for the whole job. A reset can swallow a roster after machine 0 thinks the
  join complete, so it must answer that process again; a random number in the application tells it from
  a restarted one, which is refused.
- A machine with the secret but other settings is either a typo, which should fail the job at once, or
  a leftover of another job, which should not. It is refused, and the join fails three seconds later
  unless a machine that agrees takes the seat.
- Only machine 0 knows who is missing, so a guest that has reached it starts its timeout afresh, and
  machine 0's runs out first.
- The program's name is not compared: wrappers and paths differ between machines for good reasons.

**What went wrong.** The limit on unproven connections was first a quarter of the limit on open files.
With `--library system`, 1,000 local nodes and a limit of 1,024, that threw out real machines that all
called at once, and the job failed. Machines that are still expected now count on top of the limit.

## Nothing to guess the secret from

**Problem.** A guest's first message carried a MAC under the secret, stretched by Argon2id with a fixed salt. Whoever
held the join's port, or recorded a join, could test guesses against it at leisure, and could stretch a dictionary once for
all users. The roster also showed the salt of the job's key, so every link's hello would confirm a guess as well.

**Options.** A least length alone leaves long but guessable secrets open. A fresh salt from machine 0 does not help
against an impostor, who picks the salt, and a salt from each guest would cost machine 0 one Argon2id for every stranger.
Neither was built.

**Choice.** A password-authenticated key exchange: CPace, in about 20 lines on libsodium's ristretto255. Its shares take the
place of the two nonces, so the join has no more packets than before. The frames are now encrypted, which hides the seed of the
job's key. Argon2id is gone, since there is nothing left to attack offline. One end's exchange takes 0.15 ms, so 1,000 guests
cost machine 0 another 0.15 s. Every stranger costs it up to as much, so it now accepts 8 callers in a turn rather than 32.

Guesses can still be tried at the live port, one for each connection. A limit on their rate would let a stranger lock real
machines out, so there is none, and secrets of under 16 characters are refused instead.

## Why not TLS

**Problem.** The join's connection is our own composition of libsodium's parts: a key exchange, and then frames under
ChaCha20-Poly1305. A reader has to check that composition, whereas TLS 1.3 with a pre-shared key has been checked by many. We set out to
replace it with OpenSSL's, provided that every property in [security.md](../docs/security.md) stayed and that the start of 1,000
machines did not suffer.

**Option 1: the secret is TLS's pre-shared key.** This would delete all of our own code, but it brings back the problem of the
previous section. The client's first message ends with a *binder*, which is a MAC of that message under a key derived from the
pre-shared key alone. RFC 8446 warns of this in section 2.2. To be sure, we let OpenSSL 3.0's client call a listener that never
answered, with the SHA-256 of a 22-character secret as its key. From that one message, a 10-line Python script found the secret at its
54,322nd guess, after 0.5 s. Guests call the join's port again and again until machine 0 is up, so any user of that host could collect
such a message. Stretching the secret would slow the guesses but not stop them, as before. OpenSSL 3.0 has no
password-authenticated exchange for TLS 1.3. It has SRP, but only up to TLS 1.2, and has deprecated it.

**Option 2: keep CPace, and use its result as the pre-shared key.** This keeps the secret safe, and leaves key confirmation and
encryption to TLS. We built it, with memory BIOs, X25519, ChaCha20-Poly1305, no tickets, and buffers released when idle. It passed the
join's tests, apart from the three that relay exactly three packets.

The figures are for 1,000 machines as processes on one idle 32-core host, over loopback. Each is the median of five runs, with the range.
The first three rows come from `build/bench/join_cost`, in which all guests call at once. The last three are for 1,000 `sluice run`
of `true`, with machine 0 started last and timed until it exits.

| | CPace and our frames | CPace and TLS 1.3 |
|---|---|---|
| the join | 319 ms (302 to 328) | 645 ms (610 to 688) |
| machine 0's CPU time in it | 306 ms (292 to 316) | 623 ms (588 to 669) |
| growth of machine 0's peak memory in it | 3.5 MiB | 21.0 MiB |
| the whole job | 1.39 s (1.33 to 1.40) | 1.45 s (1.40 to 1.47) |
| CPU time of machine 0 and its children | 0.42 s | 0.74 s |
| their largest peak memory | 13.5 MiB | 30.7 MiB |
| messages for each guest, one after the other | 3 | 5 |
| lines of code | | 40 more |

The whole job slows by much less than the join. The likely reason is that waiting guests pause for up to 0.6 s between calls, so machine 0
has idle time in which to do the extra work. On separate machines the two further messages should add another 0.3 s at 0.15 ms a
packet; that was not measured.

**Choice.** The connection stays as it is. Option 1 gives up a promise. Option 2 doubles the join and takes six times the memory for it.
That alone would be bearable within a start-up of 2 s, but it buys little: the unusual part, the key exchange, remains ours, and
what goes is about 30 lines around one libsodium call, for which more lines of OpenSSL set-up come in. This is worth another look when
OpenSSL offers a password-authenticated exchange for TLS 1.3.

**Wrong guess.** We took "pre-shared key" to mean that TLS would protect a password. It assumes a random key.

**A fuzzer.** The links' handshake had one, but the join did not. `tests/fuzz/join_fuzzer.cpp` now calls machine 0 as a stranger, and with
the secret and damaged messages. After some 9,000 inputs it found that a caller who applied for two seats on one connection kept the first
after hanging up, so the job could begin without that machine. No real guest does so. Machine 0 now ignores a second application.
It then found that nlohmann's JSON casts a floating-point number such as 1.3e23 to an integer field unchecked, which is undefined behaviour. No
message of ours holds a floating-point number, so one that does now closes its connection. Both faults needed the secret.
