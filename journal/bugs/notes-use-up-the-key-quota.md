# Launches that were killed in the join used up the user's kernel keys

**Found by.** A review of all changes since 1c29f27. The reviewer of [restart-during-a-cut-loses-a-guest](restart-during-a-cut-loses-a-guest.md) had suspected it.

**How it showed.** A user who is not root had machine 0 killed in the join 260 times in a row. That took all of the 200 keys that the user may have, and another program of that user's could add none.

**Cause.** Each such launch leaves a note with a name of its own. The kernel counts it until five minutes after it has expired, and nothing limited their number.

**Fix.** A launch leaves no note once three quarters of the user's quota are in use, in keys or in bytes (`launch/join/launch_notes.cpp`).

**Test.** `tests/launch/test_key_quota.py`. It is skipped unless it may become another user.

**Cost.** A launch reads `/proc/key-users` once. From 150 keys on, and not 200, the user's launches do as they do without a keyring: [a restart during a cut](restart-during-a-cut-loses-a-guest.md) fails a waiting
machine, and a guest cannot [tell of a job before a reboot](series-of-equal-commands-mixes.md). Jobs still start.

**What failed on the way.** Nothing was built. One note for each port would bound them better. But a second restart within one cut would replace the note that the guest needs, and a list in one note cannot be changed in one step.

**Review.** The reproduction stops at 150 keys. Launches that run at once can pass that mark, since each looks before it adds: 200 failing jobs on different ports, ten at a time, left 186 keys in use. Jobs still started then.
