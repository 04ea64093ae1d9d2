# Under `--join`, a stopped job can be resumed by a spare that was out of reach

**Found by.** The simulator of launches.

**How it shows.** `sluice stop` succeeds. A keeper that has heard nothing of it then starts an attempt, with machines whose command has been run again.

**Cause.** To that keeper, a job that was stopped and started again looks exactly like one whose machines have rebooted. Those who knew of the stop have exited.

**Fixed for machines.** `sluice stop` succeeded once the job had ended, whoever had heard. It now exits with 1, and says why, unless each machine has heard or is known to be gone. The simulator's check is stricter too: the loss of a keeper no longer excuses a job. Only a run of keepers that are all new does, which is a rerun, and was the seed 21604 that we had blamed.

**Still open for spares.** It takes a new command on all hosts of the next attempt but those spares. We weighed three cures.

| Cure | Why not |
|---|---|
| Wait for the spares too | Every stop would fail once a spare has lost its power |
| No restart without a machine that remembers the job | A job whose rack has rebooted would no longer be restarted |
| A note on each host's disk | It is gone after a reboot or in a new container, which is when commands are run again |

**Test.** `AStopIsNotGrantedIfAMachineNeverHearsOfIt` in `tests/unit/protocol/job/simulated_launch_test.cpp`. Expected to fail: `tests/reproductions/stop-is-forgotten-by-a-keeper-that-was-away`, in `make test-open-bugs`.
