"""Copies go only once the whole job has exited with 0, after its output and its report."""

# Each test runs by itself.

import shutil

import network
import ssh_hosts
from checkpoints.rig import SAVER, SaverTest
from harness import SECRET
from job_test import SLUICE, free_port

PRINTS = ("sh", "-c", f"{SAVER} && echo result")


class Table:
    """A class gives launch(), which starts the same job of four ranks each time."""

    def start_job(self, output="/dev/null"):
        (self.directory / "reports").mkdir(exist_ok=True)
        (self.directory / "stop").unlink(missing_ok=True)
        with open(output, "w") as stream:
            runs = self.launch(("-n", 4, "--report", "reports/last", *PRINTS), stdout=stream,
                               env=self.variables(UNTIL="stop", EVERY=2))
        self.wait_for("committed")
        return runs

    def finish(self, runs):
        (self.directory / "stop").touch()
        return [run.code for run in runs]

    def check(self):
        for is_output_lost in False, True:
            runs = self.start_job("/dev/full" if is_output_lost else "/dev/null")
            if not is_output_lost:
                shutil.rmtree(self.directory / "reports")
            self.assertEqual(self.finish(runs)[0], 1, runs[0].err)
            committed = self.steps("committed")[-1]
            runs = self.start_job()
            self.assertEqual(self.steps("resumed"), [committed], runs[0].err)
            self.assertEqual(self.finish(runs), [0] * len(runs), runs[0].err)
            self.assertEqual(self.stored("machine-*"), [])


class OnOneHost(Table, SaverTest):
    def check_join(self, *options):
        def launch(line, env, **streams):
            where = f"127.0.0.1:{free_port()}"
            return [self.start_command(SLUICE, "run", "--nodes", 4, "--node-id", node,
                                       "--join", where, "--job-name", "one", *options, *line,
                                       env={**env, "SLUICE_SECRET": SECRET}, **streams)
                    for node in range(4)]

        self.launch = launch
        self.check()

    def test_local_nodes(self):
        self.launch = lambda line, **more: [self.start("--local-nodes", 4, *line, **more)]
        self.check()

    def test_a_join(self):
        self.check_join()

    def test_a_join_with_restarts(self):
        self.check_join("--restarts", 1)


class OverSsh(Table, SaverTest, ssh_hosts.SshTest):
    def test_a_front(self):
        hosts = ",".join(map(network.address, range(3)))
        self.launch = lambda line, **more: [self.start("--hosts", hosts, *line, **more)]
        self.check()
