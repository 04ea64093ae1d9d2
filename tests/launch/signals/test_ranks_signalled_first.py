"""A host's shutdown signals its processes one after another, in any order."""
# Each test runs by itself.

import signal
import sys
import time

import network
import processes
import ssh_hosts
from harness import wait_until
from signals.test_who_asked import RESTART, SAVES, STOPPABLE, WRAPPER

AWAITS_THE_SIGNAL = (sys.executable, "-c", """import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("ready", os.environ["PMI_RANK"], os.getpid(), os.getppid(), flush=True)
if os.environ["PMI_RANK"] == "1":
    signal.sigwait([signal.SIGTERM])""")


def shut_down_rank_first(test, runs):
    """Host 1's other processes get the signal only once its rank has been collected."""
    rank = runs[0].wait_ready(2)[1][0] if len(runs) == 1 else runs[1].wait_ready(1)[1][0]
    child, parent = rank, processes.status(rank)["PPid"]
    while not processes.status(parent)["Name"].startswith("sluice"):
        child, parent = parent, processes.status(parent)["PPid"]
    others = test.processes_on(1)  # on a busy host this takes long, so not between the signals
    looks = [time.monotonic()]

    def is_collected():
        looks.append(time.monotonic())
        return processes.status(child).get("PPid") != parent

    processes.send_signal([rank], signal.SIGTERM)
    wait_until(is_collected, "the checkpoint")
    time.sleep(0.3)
    processes.send_signal(others, signal.SIGTERM)
    # Only the test's own lateness counts, so a slow Sluice cannot earn a skip.
    if time.monotonic() - looks[-2] > 1.9:
        test.kill_what_is_left()
        test.skipTest("this host stalled between the signals")
    return runs[0].process.wait(120)


class OverSsh(ssh_hosts.SshTest):
    def test_it_is_no_success(self):
        for program in SAVES, (*WRAPPER, *SAVES), AWAITS_THE_SIGNAL:
            run = self.spread("-n", 2, *program)
            self.assertEqual(shut_down_rank_first(self, [run]), 75, (program, run.err))
            wait_until(lambda: not self.processes(), "the job to leave")

    def test_it_is_outlived(self):
        run = self.spread("-n", 2, *RESTART, *SAVES)
        self.assertEqual(shut_down_rank_first(self, [run]), 0, run.err)
        self.assertEqual(run.lines("finished"), ["finished"] * 2)


class UnderJoin(ssh_hosts.HostsTest):
    def start_hosts(self, hosts, *arguments):
        return [self.start_node(host, 2, 7000, "-n", 2, *arguments, host=network.address(0),
                                under=self.network.on(host)) for host in range(hosts)]

    def test_it_is_no_success(self):
        runs = self.start_hosts(2, *SAVES)
        self.assertEqual(shut_down_rank_first(self, runs), 75, runs[0].err)

    def test_it_is_outlived(self):
        runs = self.start_hosts(3, *RESTART, *SAVES)
        self.assertEqual(shut_down_rank_first(self, runs), 0, runs[0].err)
        self.assertEqual(runs[0].lines("finished"), ["finished"])

    def test_it_costs_only_one_restart_if_it_kills_the_rank(self):
        runs = self.start_hosts(3, *RESTART, STOPPABLE, "dies")
        self.assertEqual(shut_down_rank_first(self, runs), 0, runs[0].err)
        self.assertEqual((runs[2].code, runs[2].lines("finished")), (0, ["finished"]))
