# `FRESH=1` in a batch script discarded the job's own checkpoints at each requeue

**Found by.** A reader of the code.

**How it showed.** A test with the schedulers' variables showed it: the requeued job started from nothing.

**Cause.** A requeue is a new run, and the script gives it the same setting.

**Fix.** The ledger has the scheduler's job and its turn. `FRESH=1` spares a lineage that the same job last used in another turn, and that is then
compared like any other. Slurm counts turns. For Grid Engine, LSF and PBS we take variables that should differ after a requeue, which no real one has
confirmed.

**Test.** `tests/launch/checkpoints/test_inputs.py`, `Requeues`.
