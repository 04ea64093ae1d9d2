"""MPICH's mpiexec, with pretend hosts that are all this one."""

import itertools

from harness import LaunchTest
from job_test import HYDRA


class HydraTest(LaunchTest):
    # Without this, mpiexec kills the survivors of a rank that a signal has ended. On that
    # rank's own host it always does, as soon as one of them prints.
    SPARE_SURVIVORS = ["-disable-auto-cleanup"]
    SPARED = (0, 2)

    def launch(self, hosts, *command, env):
        """mpiexec goes round its list of hosts, and cannot be given one twice."""
        turn = next(hosts[:n] for n in range(1, len(hosts) + 1) if (hosts[:n] * 99).startswith(hosts))
        runs = ",".join(f"{host}:{len(list(ranks))}" for host, ranks in itertools.groupby(turn))
        return self.start_command(*HYDRA, "-hosts", runs, "-n", len(hosts), *command, env=env)
