# A watch on a machine that had been cut off gave 75 for a job that had finished

**Found by.** An independent tester of the operator's tools. `bed7af62` has it too.

**How it showed.** Under `--join --restarts`, a spare finished the job, and then the cut healed. A watch on that machine said that the job had ended with 75.

**Cause.** The others now refused its calls. It concluded rightly that the job ran nowhere, and wrongly that it had been lost.

**Fix.** A machine tells a watch that the job is lost only if the others were too few to go on without it, counting those that are gone. Otherwise the watch exits with 1, as one that cannot learn the code.

**Test.** `test_a_machine_that_was_cut_off_does_not_claim_to_know_the_jobs_end` in `tests/launch/restarts/test_status_in_restarts.py`.

**Cost.** If all the other machines were really killed, the watch also gives 1. That machine's own `sluice run` gives 75 either way, as a lost machine does.
