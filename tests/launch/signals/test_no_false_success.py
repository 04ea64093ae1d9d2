"""Exit code 0 means that all ranks exited with 0, and that none had been asked to stop.

Each class is a way to launch, and each test a way to ask. The ranks save, and exit with 0."""

# Each test runs by itself.

import itertools
import os
import signal
import time

import network
import processes
import ssh_hosts
from harness import LaunchTest, endless_input, wait_until
from job_test import HYDRA, SLUICE
from signals.test_who_asked import SAVES, WRAPPER


class Table:
    """A class gives launch(), which starts two ranks, and returns the commands."""

    def each_job(self):
        for program in SAVES, (*WRAPPER, *SAVES):
            runs = self.launch(*program)
            wait_until(lambda runs=runs: self.printed(runs, "ready") == 2, "the ranks")
            yield runs
            wait_until(lambda: not self.processes(), "the job to leave")

    def printed(self, runs, word):
        return sum(len(run.lines(word)) for run in runs)

    def assert_unfinished(self, runs, codes=(143,)):
        for run in runs:
            self.assertIn(run.code, codes, run.err)
        self.assertEqual(self.printed(runs, "saved"), 2)

    def signal_at_once(self, pids):
        for number in signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT:
            processes.send_signal(pids, number)

    def check_sigterm_to_the_commands(self):
        for runs in self.each_job():
            self.signal_at_once([run.pid for run in runs])
            self.assert_unfinished(runs)

    def check_sigterm_to_every_process(self):
        for runs in self.each_job():
            self.signal_at_once(list(self.processes()))
            self.assert_unfinished(runs)

    def check_sluice_stop(self):
        for runs in self.each_job():
            self.assert_succeeds(self.start_command(SLUICE, "stop"))
            self.assert_unfinished(runs)

    def check_sigterm_that_reaches_the_ranks_first(self):
        for runs in self.each_job():
            ranks = [pid for pid, name in self.processes().items() if name == "stoppable"]
            others = list(set(self.processes()) - set(ranks))
            began = time.monotonic()
            processes.send_signal(ranks, signal.SIGTERM)
            wait_until(lambda ranks=ranks: not any(map(processes.is_alive, ranks)), "their end")
            time.sleep(0.2)
            self.signal_at_once(others)
            if time.monotonic() - began > 1.9:
                self.kill_what_is_left()
                self.skipTest("this host stalled between the signals")
            self.assert_unfinished(runs, (75, 143))

    def check_every_way(self):
        self.check_sigterm_to_the_commands()
        self.check_sigterm_to_every_process()
        self.check_sluice_stop()
        self.check_sigterm_that_reaches_the_ranks_first()


class OnOneHost(Table, LaunchTest):
    def test_one_machine(self):
        self.launch = lambda *program: [self.start("-n", 2, *program)]
        self.check_every_way()

    def test_local_nodes(self):
        self.launch = lambda *program: [self.start("-n", 2, "--local-nodes", 2, *program)]
        self.check_every_way()

    def test_a_join(self):
        self.launch = lambda *program: self.start_nodes(2, "-n", 2, *program)
        self.check_every_way()

    def test_a_join_with_restarts(self):
        self.launch = lambda *program: self.start_nodes(2, "-n", 2, "--restarts", 1, *program)
        self.check_sigterm_to_the_commands()
        self.check_sigterm_to_every_process()
        self.check_sluice_stop()

    def test_mpiexec_passes_its_sigterm_on_to_the_ranks_alone(self):
        for hosts in "a,a", "a,b":
            run = self.start_command(*HYDRA, "-hosts", hosts, "-n", 2, *SAVES,
                                     stdin=endless_input(),
                                     env={"LD_LIBRARY_PATH": SLUICE.parents[1] / "lib"})
            wait_until(lambda run=run: len(run.lines("ready")) == 2, "the ranks")
            os.kill(run.pid, signal.SIGTERM)
            self.assert_unfinished([run])

    def test_a_job_under_mpiexec_leaves_nothing_that_fails_the_script_around_it(self):
        (self.directory / "stop").touch()
        self.assert_succeeds(self.start("-n", 1, "--no-mpi", "sh", "-c", '"$@"', "sh", *HYDRA,
                                        "-n", 2, *SAVES))

    def test_a_signal_after_the_end_of_ranks_without_mpi_stops_nobody(self):
        for options in (), ("--restarts", 1):
            runs = self.start_nodes(2, "-n", 2, "--no-mpi", *options, "sh", "-c", "echo $$")
            wait_until(lambda runs=runs: all(run.out and not processes.status(int(run.out))
                                             for run in runs), "the ranks to be collected")
            self.signal_at_once([run.pid for run in runs])
            self.assert_succeeds(*runs)


class OnSeveralHosts(Table, ssh_hosts.SshTest):
    def test_hosts_that_shut_down_in_turn_give_75(self):
        """The ranks are still busy after MPI_Finalize when the second host gets its signal."""
        script = 'trap : TERM; "$@" & until wait; do :; done; until [ -e go ]; do sleep 0.1; done'
        line = "-n", 2, "--grace", 60, "sh", "-c", script, "sh", *SAVES
        for is_join, first in itertools.product([False, True], [0, 1]):
            (self.directory / "go").unlink(missing_ok=True)
            runs = [self.start_node(host, 2, 7000, *line, host=network.address(0),
                                    under=self.network.on(host)) for host in range(2)
                    ] if is_join else [self.spread(*line)]
            wait_until(lambda runs=runs: self.printed(runs, "ready") == 2, "the ranks")
            self.signal_at_once(list(self.processes_on(first)))
            wait_until(lambda runs=runs: self.printed(runs, "saved") == 2, "the checkpoint")
            time.sleep(3)
            self.signal_at_once(list(self.processes_on(1 - first)))
            (self.directory / "go").touch()
            self.assert_unfinished(runs, (75,))
            wait_until(lambda: not self.processes(), "the job to leave")
