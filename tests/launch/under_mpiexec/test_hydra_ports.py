"""Under MPICH's mpiexec, the agents keep to the ports that MPICH's library is given."""

import subprocess

import hosted
import hydra


class Ports(hosted.Hosted, hydra.HydraTest):
    def test_the_agents_listen_within_the_range(self):
        run = self.job("ab", "until", "stop", MPIR_CVAR_CH3_PORT_RANGE="7100:7109")
        run.wait_ready(2)
        listeners = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
        ports = {int(line.split()[3].rpartition(":")[2]) for line in listeners if '"sluice' in line}
        (self.directory / "stop").touch()
        self.assert_sums([run], 2)
        self.assertTrue(ports)
        self.assertLessEqual(ports, set(range(7100, 7110)))
