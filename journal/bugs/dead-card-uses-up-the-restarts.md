# A machine with a dead data card was seated again until the restarts were used up

**Found by.** A review of restarts on 256 machines.

**How it showed.** A machine's second card went silent while it still answered its launcher. The job exited with 75, and its spares were unused.

**Cause.** Only the first verdict was known, and a machine that answered was replaced only when it had been blamed twice.

**Fix.** [The keepers survey the links](../one-controller.md#blame-from-all-the-evidence) before a restart.

**Test.** `tests/launch/restarts/test_evidence.py`, and the simulator of launches.
