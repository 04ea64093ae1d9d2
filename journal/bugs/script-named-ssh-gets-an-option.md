# No job starts if `SLUICE_SSH` is a script that is named `ssh`

**Found by.** The developers, when three earlier reproductions could no longer start their jobs.

**How it showed.** `SLUICE_SSH=/some/folder/ssh` named a script that takes its first word for the host, as the manual allows. It got `-T` there.

**Cause.** The fix of [ssh-terminal-shows-the-secret](ssh-terminal-shows-the-secret.md) took anything of that name for OpenSSH. bed7af62 is right.

**Fix.** A path gets the option only if it leads to a compiled program.

**Test.** `test_a_script_that_is_named_ssh_gets_the_host_first` in `tests/launch/hosts/test_users_wishes.py`.

**Cost.** Such a script [must not ask for a terminal](ssh-wrapper-shows-the-secret-again.md).
