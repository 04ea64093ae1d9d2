# Under another launcher, the secret crossed the network in the clear

**How it showed.** It was read in the code. `mpiexec.mpich -verbose` even printed the secret, and PMIx kept it in a file. Whoever saw
it could call machine 0 as one of the job's own.

**Cause.** Machine 0 put the secret into the launcher's key-value store as it was.

**Fix.** Each agent publishes a fresh public key before the first barrier, and machine 0 seals the secret for each with libsodium's
sealed box. Someone who can alter the launcher's traffic can still swap a key. The agents share nothing beforehand with which to
notice that.

**Test.** `test_nothing_that_the_launcher_carries_is_the_secret` in `tests/launch/under_mpiexec/test_hydra.py` tries each value in the store as the secret.

**Cost.** The store has other keys, so all machines need the same build. It grows by about 350 bytes for each machine, and machine 0
makes two more requests for each.

**Review.** The reviewer ran the test, and read how the agents exchange the keys. No attack was tried.
