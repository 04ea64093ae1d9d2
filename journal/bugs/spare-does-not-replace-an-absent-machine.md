# Under `--join`, no spare replaces a machine that never comes

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A --join of three machines and a spare, with --restarts 2. Machine 2 never comes, as when its host is down or its pod is
not scheduled. The other three are enough, but all exit with 1 three seconds after --join-timeout: "the join timed out:
it lacks machine 2". At 1a9e84fc the spare took the seat and the job finished, so the new controller has caused this.
Seen in 7 of 7 runs, with a timeout of 5 s, 10 s and the default. Control: it is the spare that never comes.

**Promise.** restarts.md: a spare takes the place of a lost machine, and only "with too few machines" does the job wait and
then exit, with 75. Over ssh and in Slurm a machine that is missing at the start is replaced. The changelog does not
withdraw it for --join.

**Cause.** Controller::regroup (protocol/job/controller_seating.cpp) holds the absent machine in doubt until the timeout,
and only then begins the 5 s of spares_due_by_, for which that same keeper counts as awaited. Until they are over,
Regrouping::may_seat is never asked, so has_enough stays false, and Regrouping::has_waited_in_vain gives up after 3 s.

**A fix to try.** Do not wait for a keeper whose prospect is already kLost: add `now < calls_due_by_` to is_awaited.

**Test.** Expected to fail: `tests/reproductions/spare-does-not-replace-an-absent-machine`, in `make test-open-bugs`.
