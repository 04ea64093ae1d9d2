"""Every attempt runs in the folder in which the job began, whatever has become of its name."""

# Each test runs by itself.

import signal

import network
import processes
import ssh_hosts
from harness import wait_until
from job_test import SLUICE

RANK = 'cat input; [ $SLUICE_ATTEMPT = 1 ] || exec sleep 600'


class OverSsh(ssh_hosts.SshTest):
    def check(self, spares, lose):
        hosts = ",".join(map(network.address, range(2 + spares)))
        for number, is_link in enumerate([True, False]):
            here = self.directory / str(number)
            for name in "ours", "theirs":
                (here / name).mkdir(parents=True)
                (here / name / "input").write_text(name + "\n")
            current = here / "current"
            current.symlink_to("ours") if is_link else (here / "ours").rename(current)
            run = self.start_command(
                "sh", "-c", 'cd "$0" && exec "$@"', current, SLUICE, "run", "-n", 2,
                "--hosts", hosts, "--restarts", 1, "--spares", spares, "--grace", 0, "--no-mpi",
                "sh", "-c", RANK)
            wait_until(lambda run=run: len(run.lines()) == 2, "the ranks")
            wait_until(lambda: "sluice-sweeper" in self.processes_on(1 + spares).values(), "it")
            (here / "current").rename(here / "moved")
            (here / "theirs").rename(here / "current")
            lose()
            self.assertEqual((run.code, run.lines()), (0, ["ours"] * 4), run.err)
            wait_until(lambda: not self.processes(), "the job to leave")

    def test_on_a_survivor_and_a_spare(self):
        self.check(1, lambda: self.kill_one(1, "sluice-agent"))

    def test_on_a_host_that_is_back(self):
        self.check(0, lambda: processes.send_signal(self.freeze(1), signal.SIGKILL))
