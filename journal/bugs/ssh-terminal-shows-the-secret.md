# `SLUICE_SSH="ssh -tt"` printed the job's secret

**Found by.** An independent tester of the launcher.

**How it showed.** The keeper's invitation appeared on the standard error.

**Cause.** It goes on the login's input, which a terminal echoes.

**Fix.** `ssh` always gets `-T` after the user's options. A [script](script-named-ssh-gets-an-option.md) that forces a terminal is not reached.

**Test.** In `tests/launch/hosts/test_users_wishes.py`: `test_a_login_that_asks_for_a_terminal_does_not_show_the_secret`.

**Cost.** None.
