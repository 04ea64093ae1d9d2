# A rerun can start beside old ranks if nobody is left to tell of them

**Found by.** The tester who found [woken-host-spoils-a-rerun](woken-host-spoils-a-rerun.md), and the author of its fix, from which it is left over.

**How it showed.** The front's host lost power, and the line was given on another within 5 s. Both jobs wrote in turns. If an old host is frozen as well, the gap lasts for its whole lease.
By reading, nobody holds the sign for a frozen host under `--join` either, nor for one of a job that has no lease: without `--restarts`, or with `--silence-limit off`.

**Cause.** The sign goes up only once somebody knows that ranks have lost their launcher.

**Still open.** The sweeper's sign was the attempt, and it dies with the front's host. A sign that is up all the time would not help: a job whose hosts have just frozen looks, for some seconds, like one that runs,
beside which the same line must be able to start, as in a sweep. Without a lease there is no time after which a frozen rank is harmless, so a sign would have to stay for good after every power loss.

**Test.** `test_the_host_is_frozen_and_the_fronts_host_loses_power` in `tests/launch/restarts/test_reruns.py` is expected to fail.
