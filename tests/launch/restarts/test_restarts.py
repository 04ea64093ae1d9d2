"""With --restarts and --spares, a job runs again after a loss, and its result is the same."""

import functools
import json
import os
import signal
import subprocess
import time

import network
import processes
import ssh_hosts
from harness import LaunchTest, subject, wait_until
from job_test import BUILD, SLUICE

RTM = (os.environ.get("TEST_RTM", BUILD / "examples/rtm"), "--shots", 6, "--output", "/dev/null")


@functools.cache
def right_digest():
    return network.run(*map(str, (SLUICE, "run", "-n", 4, *RTM))).splitlines()[-1]


class Losses(ssh_hosts.SshTest):
    HOSTS = 5

    def migrate(self, spares=2, restarts=3):
        """Returns once there is a checkpoint."""
        hosts = ",".join(map(network.address, range(3 + spares)))
        run = self.start("-n", 6, "--hosts", hosts, "--restarts", restarts, "--spares", spares,
                         "--report", "report", *RTM, "--checkpoint", "saved")
        wait_until(lambda: " 1 of 6" in run.out or run.process.poll(), "the first shot")
        return run

    def assert_same_image(self, run, lost_hosts):
        self.assertEqual(run.process.wait(200), 0, run.err)
        self.assertEqual(run.lines("image digest"), [right_digest()])
        self.assertTrue(run.lines("resuming after"), run.out)
        self.assertEqual(self.report()["attempts"], 2, run.err)
        self.assertEqual(sorted(each["host"] for each in self.report()["lost_machines"]),
                         list(map(network.address, lost_hosts)), run.err)

    def test_a_killed_rank(self):
        run = self.migrate()
        self.kill_one(1, "rtm")
        self.assert_same_image(run, [])

    def test_a_killed_agent(self):
        run = self.migrate()
        self.kill_one(2, "sluice-agent")
        self.assert_same_image(run, [2])

    def test_a_killed_keeper(self):
        run = self.migrate()
        self.kill_one(2, "sluice-keeper")
        self.assert_same_image(run, [2])

    def test_the_loss_of_machine_0(self):
        run = self.migrate()
        self.power_off(0)
        self.assert_same_image(run, [0])

    def test_ranks_beyond_a_lasting_cut_are_gone_before_the_restart(self):
        run = self.spread("-n", 3, "--restarts", 1, "--spares", 2, "--grace", 600, "sh", "-c",
                          f'[ $SLUICE_ATTEMPT = 0 ] && exec {subject()} stubborn; {subject()} sum')
        old_rank = run.wait_ready(3)[1][0]
        self.plug(1, "out")
        for host in 0, 2:
            self.kill_one(host, "subject")
        wait_until(lambda: "restart 1" in run.err, "the restart")
        self.assertFalse(old_rank.is_still_its_own())
        self.assertEqual((run.code, len(run.lines("rank "))), (0, 3), run.err)
        self.plug(1, "in")

    def test_a_lasting_cut(self):
        run = self.migrate()
        self.plug(1, "out")
        self.assert_same_image(run, [1])
        self.plug(1, "in")

    def test_a_frozen_machine_that_wakes_during_the_next_attempt(self):
        run = self.migrate()
        frozen = self.freeze(0)
        wait_until(lambda: run.lines("resuming"), "the restart")
        processes.send_signal(frozen, signal.SIGCONT)
        self.assert_same_image(run, [0])

    def test_a_second_loss_during_the_regrouping(self):
        run = self.migrate()
        self.power_off(1)
        wait_until(lambda: "job-fatal" in run.err, "the failure")
        # Or else the next agent would follow this one within a second.
        run.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: "sluice-agent" not in self.processes_on(2).values(), "the attempt's end")
        self.power_off(2)
        run.process.send_signal(signal.SIGCONT)
        self.assert_same_image(run, [1, 2])

    def test_a_host_that_shuts_down(self):
        run = self.migrate()
        processes.send_signal(self.processes_on(1), signal.SIGTERM)
        self.assert_same_image(run, [1])

    def test_all_machines_at_once(self):
        run = self.spread("-n", 2, "--restarts", 1, "--spares", 3, subject(), "until", "stop")
        run.wait_ready(2)
        time.sleep(1)
        for host in 0, 1:
            self.power_off(host)
        (self.directory / "stop").touch()
        self.assertEqual((run.code, len(run.lines("rank "))), (0, 2), run.err)

    def test_a_rank_whose_host_has_lost_all_of_sluice_is_gone_before_the_restart(self):
        run = self.spread("-n", 1, "--restarts", 1, "--spares", 4, "--grace", 600, "sh", "-c",
                          f'[ $SLUICE_ATTEMPT = 0 ] && exec {subject()} stubborn; {subject()} sum')
        old_rank = run.wait_ready(1)[0][0]
        ours = [pid for pid, name in self.processes_on(0).items() if name.startswith("sluice")]
        for number in signal.SIGSTOP, signal.SIGKILL:
            processes.send_signal(ours, number)
        wait_until(lambda: "restart 1" in run.err, "the restart")
        self.assertFalse(old_rank.is_still_its_own())
        self.assertEqual(run.code, 0, run.err)

    def test_a_job_that_is_interrupted_while_it_regroups_does_not_ask_to_be_requeued(self):
        run = self.migrate()
        self.power_off(1)
        wait_until(lambda: "job-fatal" in run.err, "the attempt's end")
        os.kill(run.pid, signal.SIGINT)
        self.assertEqual(run.code, 130)

    def test_with_no_spare_left_the_job_fails_and_says_so(self):
        run = self.migrate(spares=0)
        self.power_off(1)
        self.assert_fatal(run, "machine 1", code=75)
        self.assertIn("no spare is left for machine 1", run.err)


class Rules(LaunchTest):
    def attempts(self, script, *options, **streams):
        run = self.start("-n", 2, "--restarts", 2, "--report", "report", *options, "sh", "-c",
                         script, **streams)
        code = run.code
        return code, json.loads((self.directory / "report").read_text())["attempts"]

    def test_the_programs_own_failure_is_not_tried_again(self):
        for mode, code in (("abort 7", 7), ("return 5", 5), ("unfinalized", 1)):
            self.assertEqual(self.attempts(f"exec {subject()} {mode}"), (code, 1))
        self.assertEqual(self.attempts(f"exec {subject()} deadlock", "--on-deadlock", "abort"),
                         (1, 1))

    def test_restarts_are_used_up(self):
        self.assertEqual(self.attempts(f"exec {subject()} crash", "--local-nodes", 2), (137, 3))
        self.assertIn("used up its --restarts 2", self.runs[0].err)

    def test_a_crash_after_the_users_signal_is_not_tried_again(self):
        run = self.start("-n", 2, "--restarts", 2, "--grace", 2, subject(), "stubborn")
        ranks = run.wait_ready(2)
        os.kill(run.pid, signal.SIGTERM)
        wait_until(lambda: "SIGTERM" in run.err, "the signal to arrive")
        processes.send_signal([ranks[0][0]], signal.SIGKILL)
        self.assert_fatal(run)
        self.assertNotIn("restart", run.err)

    def test_sigterm_to_every_keeper_is_the_users(self):
        run = self.start("-n", 2, "--local-nodes", 2, "--restarts", 1, "--spares", 1,
                         subject(), "checkpoint")
        run.wait_ready(2)
        processes.send_signal(processes.descendants(run.pid), signal.SIGTERM)
        self.assertEqual((run.code, len(run.lines("ready")), len(run.lines("checkpoint"))),
                         (143, 2, 2), run.err)
        self.assertIn("ended in good order", run.err)

    def test_a_stranger_that_has_got_a_lost_ranks_id_is_left_alone(self):
        run = self.start("-n", 2, "--local-nodes", 2, "--restarts", 1, "--spares", 1,
                         subject(), "until", "stop")
        rank, agent = run.wait_ready(2)[1]
        victims = [processes.Pid(processes.status(agent)["PPid"]), agent, rank]
        for number in signal.SIGSTOP, signal.SIGKILL:
            processes.send_signal(victims, number)
        wait_until(lambda: not processes.status(rank), "the rank to be collected")
        with processes.sleeper_with_id(rank) as stranger:
            (self.directory / "stop").touch()
            self.assertEqual(run.code, 0, run.err)
            self.assertTrue(processes.is_alive(stranger))

    def test_each_attempt_gets_its_number_and_the_same_input(self):
        reader, writer = os.pipe()
        with subprocess.Popen(["seq", "100000"], stdout=writer):
            os.close(writer)
            script = ("[ $PMI_RANK = 0 ] || exit 0; echo $SLUICE_ATTEMPT $(wc -l) >> counts; "
                      "[ $SLUICE_ATTEMPT = 2 ] || kill -9 $$")
            self.assertEqual(self.attempts(script, stdin=reader), (0, 3))
            os.close(reader)
        self.assertEqual((self.directory / "counts").read_text().splitlines(),
                         [f"{attempt} 100000" for attempt in range(3)])

    def test_a_watch_shows_the_attempt_and_lasts_until_the_jobs_end(self):
        run = self.start("-n", 2, "--local-nodes", 2, "--restarts", 1, subject(), "until", "stop")
        ranks = run.wait_ready(2)
        watch = self.start_command(SLUICE, "status", "--watch")
        wait_until(lambda: watch.out, "the first status")
        os.kill(ranks[1][0], signal.SIGKILL)
        wait_until(lambda: "Restarts    1" in watch.out, "the second attempt")
        (self.directory / "stop").touch()
        self.assertEqual((run.code, watch.code), (0, 0), watch.err)
