"""A restart goes by what all machines can reach, and the user hears of a lost spare."""
# Each test runs by itself.

import json
import signal

import network
import processes
import ssh_hosts
from harness import subject, wait_until
from job_test import SLUICE

JOB = ("-n", 3, "--restarts", 1, "--spares", 2, "--grace", 0, subject(), "until", "stop")
JOIN_PORT = 7000


def cut_links_of(*hosts):
    """They still reach a front, and machine 0's port of the join."""
    addresses = ", ".join(map(network.address, hosts))
    network.run("nft", "-f", "-", script=f"""table bridge links {{ chain forward {{
        type filter hook forward priority 0
        tcp sport {JOIN_PORT} accept; tcp dport {JOIN_PORT} accept
        ip saddr {{ {addresses} }} drop; ip daddr {{ {addresses} }} drop
    }}; }}""")


def lose_links_and_finish(test, runs):
    def wait_for_ranks(count):
        processes.wait_until(lambda: sum(len(run.lines("ready ")) for run in runs) == count, 150,
                             f"{count} starts of ranks")

    wait_for_ranks(3)
    cut_links_of(2, 3)  # a machine, and the spare that would be taken first
    wait_for_ranks(6)
    (test.directory / "stop").touch()
    test.assertEqual(runs[0].code, 0, runs[0].err)
    test.assertEqual([lost["machine"] for lost in test.report()["lost_machines"]], [2])


def spares_in_status(test):
    status = test.start_command(*test.network.on(1), SLUICE, "status", "--json")
    test.assertEqual(status.code, 0, status.err)
    return json.loads(status.out)["spares_left"]


def lose_a_spare_and_finish(test, run, lose):
    test.assertEqual(spares_in_status(test), 2)
    lose()
    wait_until(lambda: "is lost; the job has 1 left" in run.err, "the line")
    wait_until(lambda: spares_in_status(test) == 1, "the status")
    (test.directory / "stop").touch()
    test.assertEqual((run.code, test.report()["spares_left"]), (0, 1), run.err)


class OverSsh(ssh_hosts.SshTest):
    HOSTS = 5

    def test_those_that_answer_only_the_front_get_no_seat(self):
        lose_links_and_finish(self, [self.spread(*JOB)])

    def test_a_lost_spare_is_told_of(self):
        run = self.spread(*JOB)
        run.wait_ready(3)
        wait_until(lambda: "sluice-sweeper" in self.processes_on(4).values(), "the spare")
        lose_a_spare_and_finish(
            self, run, lambda: processes.send_signal(self.processes_on(4), signal.SIGTERM))
        self.assertIn(f"a spare ({network.address(4)}) is lost", run.err)

    def test_a_hosts_sigterm_is_not_laid_to_sluice_run(self):
        run = self.spread(*JOB)
        run.wait_ready(3)
        processes.send_signal(
            [pid for pid, name in self.processes_on(1).items() if name == "sluice-keeper"],
            signal.SIGTERM)
        run.wait_ready(6)
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0, run.err)
        self.assertIn(f"machine 1 ({network.address(1)}) was interrupted by SIGTERM", run.err)


class UnderJoin(ssh_hosts.HostsTest):
    HOSTS = 5

    def start_all(self):
        return [self.start_node(host, 3, JOIN_PORT, "--report", "report", *JOB,
                                host=network.address(0), under=self.network.on(host))
                for host in range(self.HOSTS)]

    def test_those_that_answer_only_the_lowest_keeper_get_no_seat(self):
        lose_links_and_finish(self, self.start_all())

    def test_a_lost_spare_is_told_of(self):
        runs = self.start_all()
        runs[1].wait_ready(1)
        lose_a_spare_and_finish(self, runs[0], lambda: self.power_off(4))
