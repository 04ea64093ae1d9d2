# MPICH's variables for ssh and for ports were ignored

**Found by.** A review that followed the advice of MPICH's maintainers for containers.

**How it showed.** With `HYDRA_LAUNCHER_EXTRA_ARGS='-p 30001'`, our `mpiexec` logged in at port 22, and started the ranks outside their container. It exited with 0.

**Cause.** We read MPICH's list of hosts, but not the variables that say how to reach them.

**Fix.** Without `SLUICE_SSH`, the variables for the way to log in, its program and its options make the command (`launch/starters/login_command.cpp`). A way that we lack is refused.
Slurm sets `HYDRA_BOOTSTRAP=slurm` and the option `--external-launcher` by itself, and that option must not reach ssh. So a scheduler's name alone changes nothing, and with a program or
another option it is refused. The flags `-launcher` and `-launcher-exec` were always refused as unknown.

MPICH's eleven names for a range of ports now set the first and the last port (`cli/run/port_range.cpp`), and a range that is malformed or full starts nothing. Under MPICH's own launcher
the two that begin with `MPIEXEC_` are left to it, since they may name just its one port.

**Elsewhere.** We read Intel MPI's and Open MPI's lists of hosts too, so their variables for ssh are honoured likewise.

**Test.** `test_other_mpis_variables_for_ssh_are_honoured` and its neighbours in `tests/launch/hosts/test_ssh.py`, and `launch.hydra_ports`.

**Cost.** None.
