# Output to a closed descriptor was dropped with exit code 0

**Found by.** A tester of the operator's tools.

**How it showed.** `sluice run ... >&-` lost all output, and said nothing.

**Cause.** A closed standard stream was replaced by `/dev/null`, so that no socket would get its number.

**Fix.** For standard output that is opened for reading only, so a write fails and counts as lost output. `2>&-` still asks
for silence.

**Test.** `test_closed_standard_streams` in `tests/launch/options/test_command_line.py`.

**Cost.** A script that used `>&-` to drop output must use `> /dev/null`.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. A job that prints
nothing still exits with 0 when its output is closed.
