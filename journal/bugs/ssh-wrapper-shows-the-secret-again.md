# A script in `SLUICE_SSH` that asked for a terminal printed the job's secret

**Found by.** An independent tester of the fix of [script-named-ssh-gets-an-option](script-named-ssh-gets-an-option.md).

**How it showed.** With `SLUICE_SSH="/some/folder/ssh -tt"`, the keeper's invitation was on the standard error, and the start failed.

**Cause.** Only `-T` [kept a terminal from echoing it](ssh-terminal-shows-the-secret.md), and that fix took the option from scripts named `ssh`. Scripts of other names never had it.

**Fix.** The front drops the echo, whatever the login command is. Such a start still fails, as in bed7af62, and its line now names the terminal.

**Test.** `test_a_script_that_insists_on_a_terminal_does_not_show_the_secret` in `tests/launch/hosts/test_users_wishes.py`.

**Cost.** None.
