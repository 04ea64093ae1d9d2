# Another user could freeze `sluice status`

**How it showed.** Another user listened under the name of a status socket, and sent each caller a lingering TCP socket.

**Cause.** `sluice status` saw that the listener was not its user's, and closed the connection on its only thread.

**Fix.** As for [the agent](other-user-freezes-agent.md).

**Test.** `test_a_squatted_name_does_not_freeze_status` in `tests/launch/join/test_other_users.py`.

**Cost.** None.

**Review.** The reproduction and the test pass. Beyond that the change was only read.
