# Under `--join`, drains during a change of controller could take a checkpoint's only copy

**Found by.** The simulator of launches, in 4 of a million seeds. It has not been seen on real processes.

**How it showed.** Drains waited through a cut of most machines. As it healed, the controller changed twice within a second, and both holders of a piece were sent away.

**Cause.** A drain counts on a holder that has spoken since the drain was asked for. A change of controller broke that in four ways.

| Seed | What happened | Fix |
|---|---|---|
| 15581 | A controller that took over treated each standing of the last 3 s as just heard | It goes by when that was heard |
| 693883 | It dated the drain by such a standing too | A drain dates from its controller's own time |
| 738455 | A holder spoke to the new controller, and then obeyed the old one | It counts only once it names this controller as its lowest |
| 734084 | A keeper was the controller for the second time, and its first orders held again | Orders and answers go with their controller |

We had believed that the simulator keeps state between seeds, since "seed 15582" passed alone. It keeps none. A requeue adds 1 to the seed, and the complaint printed that. It now prints the seed that replays.

**Test.** `AChangeOfControllerDoesNotLetBothHoldersOfAPieceGo` in `tests/unit/protocol/job/simulated_launch_test.cpp`.
