"""Machines that were started by hand regroup by themselves, whichever of them is lost."""

import json
import os
import signal
import subprocess

import network
import processes
import ssh_hosts
from harness import SECRET, LaunchTest, subject, wait_until
from job_test import SLUICE, free_port
from restarts.test_restarts import RTM, right_digest


class Losses(ssh_hosts.HostsTest):
    HOSTS = 5

    def start_host(self, host, spares=2):
        return self.start_node(host, 3, 7000, "-n", 6, "--restarts", 3, "--spares", spares,
                               "--report", "report", *RTM, "--checkpoint", "saved",
                               host=network.address(0), under=self.network.on(host))

    def migrate(self, spares=2):
        """Returns once there is a checkpoint."""
        runs = [self.start_host(host, spares) for host in range(3 + spares)]
        wait_until(lambda: " 1 of 6" in runs[0].out or runs[0].process.poll(), "the first shot")
        return runs

    def assert_same_image(self, survivors, lost_machines):
        for run in survivors:
            self.assertEqual(run.process.wait(200), 0, [each.err for each in self.runs])
        self.assertEqual([line for run in self.runs for line in run.lines("image digest")],
                         [right_digest()])
        self.assertGreater(self.report()["attempts"], 1)
        self.assertEqual([each["machine"] for each in self.report()["lost_machines"]],
                         lost_machines)

    def test_a_killed_rank(self):
        runs = self.migrate()
        self.kill_one(1, "rtm")
        self.assert_same_image(runs, [])

    def test_the_loss_of_machine_0(self):
        runs = self.migrate()
        self.power_off(0)
        self.assert_same_image(runs[1:], [0])

    def test_a_lasting_cut(self):
        runs = self.migrate()
        self.plug(2, "out")
        self.assert_same_image(runs[:2] + runs[3:], [2])
        self.plug(2, "in")
        self.assertEqual(runs[2].code, 75)

    def test_a_machine_0_that_stays_cut_off_spares_the_finished_jobs_report(self):
        runs = self.migrate()
        self.plug(0, "out")
        self.assert_same_image(runs[1:], [0])
        for host in range(1, self.HOSTS):
            calls = network.run(*self.network.on(host), "ss", "-Htn", "dport", ":7000")
            self.assertEqual(calls, "", "old news would reach machine 0, and make it wait anew")
        self.plug(0, "in")
        self.assertEqual(runs[0].code, 75)
        self.assert_same_image(runs[1:], [0])

    def test_a_frozen_machine_0_that_wakes_becomes_a_spare(self):
        runs = self.migrate()
        frozen = self.freeze(0)
        processes.wait_until(lambda: runs[3].lines("resuming"), 120, "the restart")
        processes.send_signal(frozen, signal.SIGCONT)
        self.assert_same_image(runs[1:], [0])
        runs[0].process.wait(120)

    def test_a_second_loss_during_the_regrouping(self):
        runs = self.migrate()
        self.power_off(0)
        wait_until(lambda: "job-fatal" in runs[1].err, "the attempt's end")
        self.power_off(1)
        self.assert_same_image(runs[2:], [0, 1])

    def test_a_machine_0_that_is_started_afresh_takes_its_place_again(self):
        runs = self.migrate(spares=0)
        self.power_off(0)
        self.plug(0, "in")
        runs[0].process.wait()
        self.assert_same_image([self.start_host(0, spares=0), *runs[1:]], [0])

    def test_two_machines_that_are_started_afresh_are_both_reported(self):
        runs = self.migrate(spares=0)
        for host in 1, 2:
            self.freeze(host)
        for host in 1, 2:
            self.power_off(host)
            self.plug(host, "in")
            runs[host].process.wait()
        again = [self.start_host(host, spares=0) for host in (1, 2)]
        self.assert_same_image([runs[0], *again], [1, 2])

    def test_with_no_spare_left_the_job_fails_and_says_so(self):
        runs = self.migrate(spares=0)
        self.power_off(1)
        for run in runs[0], runs[2]:
            self.assertEqual(run.process.wait(200), 75)
            self.assertIn("no spare is left", run.err)


class Rules(LaunchTest):
    def start_three(self, *command, **streams):
        self.where = f"127.0.0.1:{free_port()}"
        return [self.start("-n", 2, "--nodes", 2, "--spares", 1, "--restarts", 2, "--node-id", node,
                           "--join", self.where, "--job-name", "test", "--report", "report",
                           *command, env={"SLUICE_SECRET": SECRET}, **({} if node else streams))
                for node in range(3)]

    def ending(self, runs):
        codes = [run.code for run in runs]
        return codes, json.loads((self.directory / "report").read_text())["attempts"]

    def test_the_spare_ends_with_the_job_and_only_a_crash_is_tried_again(self):
        for mode, code, attempts in (("sum", 0, 1), ("abort 7", 7, 1), ("crash", 137, 3)):
            self.assertEqual(self.ending(self.start_three(subject(), *mode.split())),
                             ([code] * 3, attempts))

    def test_each_attempt_reads_the_same_file(self):
        (self.directory / "in").write_text("deck\n")
        script = "[ $PMI_RANK = 0 ] || exit 0; cat >> seen; [ $SLUICE_ATTEMPT = 1 ] || kill -9 $$"
        with open(self.directory / "in") as deck:
            runs = self.start_three("sh", "-c", script, stdin=deck)
        self.assertEqual((self.ending(runs), (self.directory / "seen").read_text()),
                         (([0] * 3, 2), "deck\ndeck\n"))

    def test_input_from_a_pipe_is_refused(self):
        runs = self.start_three("cat", stdin=subprocess.PIPE)
        runs[0].process.communicate(b"deck")
        for run in runs:
            self.assert_fatal(run, "give it a file", code=1)

    def test_as_many_spares_as_machines_are_refused(self):
        self.assert_refused(self.start_node(0, 2, free_port(), "-n", 2, "--restarts", 1,
                                            "--spares", 2, "true"), "--spares")

    def test_a_watch_at_the_joins_port_outlasts_a_restart(self):
        runs = self.start_three(subject(), "until", "stop")
        victim = runs[1].wait_ready(1)[1][0]
        watch = self.start_command(SLUICE, "status", "--watch", "--join", self.where,
                                   env={"SLUICE_SECRET": SECRET})
        wait_until(lambda: watch.out, "the first status")
        os.kill(victim, signal.SIGKILL)
        wait_until(lambda: "Restarts    1" in watch.out, "the second attempt")
        (self.directory / "stop").touch()
        self.assertEqual((self.ending(runs), watch.code), (([0] * 3, 2), 0))

    def test_a_watch_does_not_take_the_shutdown_of_its_machine_for_the_jobs_end(self):
        runs = self.start_three(subject(), "until", "never")
        runs[0].wait_ready(1)
        watch = self.start_command(SLUICE, "status", "--watch", "--join", self.where,
                                   env={"SLUICE_SECRET": SECRET})
        wait_until(lambda: watch.out, "the first status")
        for number in signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT:
            runs[0].signal_every_process(number)
        try:
            self.assertEqual(watch.code, 1, watch.err)
        finally:
            self.kill_what_is_left()

    def test_sigterm_lets_the_ranks_write_a_checkpoint(self):
        runs = self.start_three(subject(), "checkpoint")
        for run in runs[:2]:
            run.wait_ready(1)
        processes.send_signal([run.pid for run in runs[:2]], signal.SIGTERM)
        self.assertEqual(self.ending(runs), ([143] * 3, 1))
        self.assertTrue(all("ended in good order" in run.err for run in runs))
        self.assertEqual([len(run.lines("checkpoint")) for run in runs], [1, 1, 0])
