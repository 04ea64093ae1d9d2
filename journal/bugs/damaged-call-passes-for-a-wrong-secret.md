# One damaged byte in the join passed for a wrong secret

**Found by.** The recording check, in a drawn job whose packets were corrupted from its launch on.

**How it showed.** A machine with the right secret exited at once, saying that machine 0 "has another secret". The others waited for it until the join timed out. No rank had started. `1c29f27` does the same.

**Cause.** Machine 0 cannot tell a first frame that was damaged from one that was sealed with another key, and gives both the same answer. The caller took one such answer as final.

**Fix.** It calls again, and gives up after eight such answers with no proof of the secret between them. If the join's time ends first, two of them are enough for its line to name the secret.

**Test.** `test_damaged_calls_are_not_taken_for_a_wrong_secret` in `launch.join`.

**Cost.** A wrong secret is told up to 2 s later, or at `--join-timeout` if machine 0 leaves meanwhile.

**What failed on the way.** Nothing. `sluice status` still names the secret after one damaged call, as machine 0 does in its advice if the join times out. Neither ends a job.

**Review.** The drawn job passes, and so does its scenario with 40 other seeds. A relay flipped one bit in each byte of a first call, in both directions, and each bit of the frames' lengths. Of those 1,073 jobs, 21 failed, by another and older bug:
if the length of the caller's second frame is raised, machine 0 waits for the missing bytes until the join times out. Seven damaged calls in a row are survived, and eight are not. With 5% or 20% of all packets of the join damaged,
40 jobs of four machines started; with half of them, 19 of 20 did. So did 40 jobs under `mpiexec.hydra` and Open MPI's `mpirun` with a quarter of the calls damaged, which ended three of four before the fix. `srun` was not tried.
200 machines with another secret were all told so within 1 s, 100 of them kept no right machine out, and a timeout of 1 s still named the secret. Two series of 30 jobs on one port passed, one of them with a new secret for each job.
If machine 0 leaves before the eighth call, as when a stray caller meets a very short job, that caller names the secret only at its `--join-timeout`.
