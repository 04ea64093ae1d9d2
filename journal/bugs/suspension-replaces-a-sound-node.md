# After `scontrol suspend`, a spare replaces a sound node

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** `scontrol suspend` holds a whole job with --restarts and a spare for 15 s, as gang scheduling or a short preemption does. The restart is
right. But one sound node loses its ranks to the spare, and the report's lost_machines names it (3 of 3 runs).
A program that keeps its own checkpoint on the nodes' disks does not find that node's. After 45 s, the control, nobody is blamed.

**Promise.** Rule 3 of restarts.md (surviving machines keep their ranks, and so their local files), and (the report is true).

**Cause.** Each agent says that it "was stopped", and blames itself. Controller::has_our_absence_failed_it
(src/protocol/job/controller_ending.cpp) would excuse that, but Controller::overlook (controller.cpp) notes the front's absence only if it
exceeds silence_limit.deadline(), 20 s, whereas the agents fail from 11.5 s. `srun sluice run` does the same.

**A fix to try.** Note the absence from the silence limit on.

**Test.** Expected to fail: `tests/reproductions/suspension-replaces-a-sound-node`, in `make test-open-bugs`.
