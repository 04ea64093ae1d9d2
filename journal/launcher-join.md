# Joining machines into a job

**Problem.** 1,000 machines, started in any order, must learn each other's addresses and a fresh key
within a few seconds. Machine 0 pays about 0.15 ms for each packet, and anyone can reach its port.

**Design.** A star, with three messages: machine 0's nonce, the guest's application, and the roster.
That is about ten packets for each guest with TCP's own, so an estimated 1.5 s of machine 0's time if
all come at once, and 25 MB of rosters. Passing the roster down a tree would save about 0.1 s and need
a second kind of connection; it was not built. Guests that come before machine 0 call again after up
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
