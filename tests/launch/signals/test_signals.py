"""Signals that ask a program for a checkpoint reach it, and MPI keeps working afterwards."""

import os
import signal
import time
from pathlib import Path

import hosted
import hydra
import network
from harness import FATAL, subject, wait_until
from job_test import free_port
from nested import CONTAINER

WRAPPER = ("sh", "-c", '"$@"; exit $?', "sh")


class Signals(hosted.Hosted, hydra.HydraTest):
    def each_ready_form(self, *arguments):
        for runs in self.each_form(6, *arguments):
            for run in runs:
                run.wait_ready(6 // len(runs))
            yield runs

    def assert_checkpoints(self, runs, number):
        code = 143 if number == signal.SIGTERM else 0
        self.assertEqual([run.code for run in runs], [code] * len(runs), runs[0].err)
        self.assert_all_have_saved(runs, number)
        self.assertNotIn(FATAL, "".join(run.err for run in runs))

    def assert_all_have_saved(self, runs, number):
        self.assertEqual(sorted(line for run in runs for line in run.lines("checkpoint")),
                         [f"checkpoint {rank} on {number}: 15" for rank in range(6)])

    def assert_interrupted(self, runs, signalled):
        """To the other machines of a --join, that one has shut down."""
        for run in runs:
            self.assert_fatal(run, "interrupted by SIGTERM", code=143 if run is signalled else 75)

    def test_user_signals_go_to_the_ranks(self):
        for number, wrapper in ((signal.SIGUSR1, ()), (signal.SIGUSR2, WRAPPER)):
            for runs in self.each_ready_form(*wrapper, subject(), "checkpoint"):
                for run in runs:
                    os.kill(run.pid, number)
                self.assert_checkpoints(runs, number)

    def test_a_user_signal_before_init_is_kept_for_the_program_and_spares_its_wrapper(self):
        script = ("trap 'echo cleaned' EXIT; echo waiting; until [ -e go ]; do sleep 0.05; done; "
                  f"{subject()} checkpoint; exit $?")
        runs = [self.start("-n", 6, shell, "-c", script) for shell in ("sh", "bash")]
        for run in runs:
            wait_until(lambda: len(run.lines("waiting")) == 6, "the wrappers")
            os.kill(run.pid, signal.SIGUSR1)
        (self.directory / "go").touch()
        for run in runs:
            self.assert_checkpoints([run], signal.SIGUSR1)

    def test_a_user_signal_reaches_a_script_that_asks_for_it(self):
        script = "trap 'echo told; exit' USR2; echo waiting; while :; do sleep 0.05; done"
        run = self.start("-n", 2, "sh", "-c", script)
        wait_until(lambda: len(run.lines("waiting")) == 2, "the scripts")
        os.kill(run.pid, signal.SIGUSR2)
        self.assertEqual((run.code, run.lines("told")), (0, ["told"] * 2))

    def test_a_user_signal_spares_a_wrapper_whose_program_has_exited(self):
        script = f"{subject()} sum; echo over; until [ -e go ]; do sleep 0.05; done"
        run = self.start("-n", 2, "sh", "-c", script)
        wait_until(lambda: len(run.lines("over")) == 2, "the programs to end")
        os.kill(run.pid, signal.SIGUSR1)
        time.sleep(0.5)
        (self.directory / "go").touch()
        self.assert_sums([run], 2)

    def test_a_user_signal_to_every_process(self):
        for runs in self.each_ready_form(subject(), "checkpoint"):
            for run in runs:
                run.signal_every_process(signal.SIGUSR1)
            self.assert_checkpoints(runs, signal.SIGUSR1)

    def test_sigterm_to_one_launcher_lets_the_whole_job_write_a_checkpoint(self):
        for wrapper in ((), WRAPPER):
            for runs in self.each_ready_form(*wrapper, subject(), "checkpoint"):
                os.kill(runs[-1].pid, signal.SIGTERM)
                if len(runs) == 1:
                    self.assert_checkpoints(runs, signal.SIGTERM)
                else:
                    for run in runs:
                        self.assert_fatal(run, "machine 2", "is shutting down", code=75)
                    self.assert_all_have_saved(runs, signal.SIGTERM)
                self.assertEqual(runs[0].err.count("SIGTERM"), 1)

    def test_sigterm_to_every_process_twice_in_a_row_and_to_some_machines_late(self):
        """As schedulers and timeout(1) send it."""
        for runs in self.each_ready_form(subject(), "checkpoint"):
            for run in runs:
                os.kill(run.pid, signal.SIGTERM)
                time.sleep(0.01)
                run.signal_every_process(signal.SIGTERM)
                time.sleep(0.5)
            self.assert_checkpoints(runs, signal.SIGTERM)

    def test_sigterm_that_kills_the_wrappers_spares_the_checkpoint_but_is_no_success(self):
        for runs in self.each_ready_form(*WRAPPER, subject(), "checkpoint"):
            for run in runs:
                run.signal_every_process(signal.SIGTERM)
            self.assert_checkpoints(runs, signal.SIGTERM)
            self.assertIn("had killed a wrapper", "".join(run.err for run in runs))

    def test_ranks_that_outstay_the_grace_are_killed(self):
        for runs in self.each_ready_form("--grace", 1.5, subject(), "stubborn"):
            began = time.monotonic()
            os.kill(runs[0].pid, signal.SIGTERM)
            self.assert_interrupted(runs, runs[0])
            self.assertGreaterEqual(time.monotonic() - began, 1.5)

    def test_a_second_signal_ends_the_job_at_once(self):
        for runs in self.each_ready_form("--grace", 600, subject(), "stubborn"):
            for run in runs:
                os.kill(run.pid, signal.SIGTERM)
            time.sleep(1.5)
            self.assertEqual([run.process.poll() for run in runs], [None] * len(runs))
            for run in runs:
                os.kill(run.pid, signal.SIGTERM)
            for run in runs:
                self.assert_fatal(run, "interrupted by SIGTERM", code=143)

    def test_ranks_that_die_of_it_are_not_blamed(self):
        for runs in self.each_ready_form("--grace", 600, subject(), "until", "never"):
            os.kill(runs[-1].pid, signal.SIGTERM)
            self.assert_interrupted(runs, runs[-1])

    def test_a_user_signal_to_a_machine_that_waits_to_join_is_kept_for_the_program(self):
        port = free_port()
        first = self.start_node(0, 2, port, "-n", 6, subject(), "checkpoint")
        wait_until(lambda: f":{port:04X} " in Path("/proc/net/tcp").read_text(), "it to listen")
        os.kill(first.pid, signal.SIGUSR1)
        second = self.start_node(1, 2, port, "-n", 6, subject(), "checkpoint")
        second.wait_ready(3)
        os.kill(second.pid, signal.SIGUSR1)
        self.assert_checkpoints([first, second], signal.SIGUSR1)
        self.assert_succeeds(first, second)

    def test_the_first_process_of_a_container_can_be_interrupted_in_the_join(self):
        for number in signal.SIGTERM, signal.SIGINT:
            port = free_port()
            run = self.start_node(0, 2, port, "-n", 2, "--join-timeout", 30, "true", under=CONTAINER)
            wait_until(lambda: network.run("ss", "-Hltn", f"sport = {port}"), "machine 0 to listen")
            [launcher] = [pid for pid, name in self.processes().items() if name == "sluice-parent"]
            os.kill(launcher, number)
            self.assertEqual(run.code, 128 + number, run.err)

    def test_through_mpichs_mpiexec(self):
        for number in (signal.SIGUSR1, signal.SIGTERM):
            run = self.job("abcabc", "checkpoint")
            run.wait_ready(6)
            os.kill(run.pid, number)
            self.assert_checkpoints([run], number)
