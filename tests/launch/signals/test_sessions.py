"""Ranks have sessions of their own, and the terminal still controls the job."""

import os
import pty
import signal
import subprocess

import processes
from harness import LaunchTest, subject, wait_until
from job_test import SLUICE

FORMS = ("", "--local-nodes 2")


class Sessions(LaunchTest):
    def test_each_rank_leads_a_session(self):
        run = self.start("-n", 2, subject(), "until", "stop")
        ranks = [pid for pid, _ in run.wait_ready(2).values()]
        sessions = list(map(os.getsid, ranks))
        (self.directory / "stop").touch()
        self.assert_succeeds(run)
        self.assertEqual(sessions, ranks)

    def test_ranks_do_not_outlive_a_kill_of_our_process_group(self):
        run = self.start("-n", 2, "--grace", 0, "sh", "-c", "sleep 1000 & echo waiting; wait")
        wait_until(lambda: len(run.lines("waiting")) == 2, "the ranks")
        os.killpg(run.pid, signal.SIGKILL)
        wait_until(lambda: not self.processes(), "the ranks to be swept up")


class Terminal(LaunchTest):
    def setUp(self):
        super().setUp()
        self.keyboard, terminal = pty.openpty()
        self.addCleanup(os.close, self.keyboard)
        self.shell = self.start_command("env", "--default-signal", "sh", "-c",
                                        'exec bash --norc --noediting -i <> "$0" 2>&0',
                                        os.ttyname(terminal),
                                        stderr=subprocess.DEVNULL, env={"HISTFILE": "/dev/null"})
        self.addCleanup(os.close, terminal)

    def tearDown(self):
        self.shell.process.kill()
        self.shell.process.wait()
        super().tearDown()

    def type(self, keys):
        os.write(self.keyboard, keys.encode())

    def expect(self, prefix, count):
        wait_until(lambda: len(self.shell.lines(prefix)) == count, f"{count} of '{prefix}'")

    def expect_stopped(self, name, count):
        wait_until(lambda: count == sum(processes.status(pid).get("State", " ")[0] == "T"
                                        for pid, each in self.processes().items() if each == name),
                   f"{count} stopped ranks")

    def test_ctrl_z_stops_every_rank_and_fg_continues_them(self):
        for turn, form in enumerate(FORMS, 1):
            self.type(f"{SLUICE} run -n 4 {form} sh -c '{subject()} until stop{turn}; exit'\n")
            self.expect("ready ", 4 * turn)
            self.type("\x1a")
            self.expect_stopped("subject", 4)
            self.type("fg; echo code $?\n")
            self.expect_stopped("subject", 0)
            (self.directory / f"stop{turn}").touch()
            self.expect("code 0", turn)

    def test_ctrl_c_reaches_every_process_of_a_rank(self):
        for turn, form in enumerate(FORMS, 1):
            rank = 'trap "echo cleaned" INT; sh -c "echo waiting; exec sleep 1000"'
            self.type(f"{SLUICE} run -n 2 {form} sh -c '{rank}' < /dev/null\n")
            self.expect("waiting", 2 * turn)
            self.type("\x03")
            self.expect("cleaned", 2 * turn)
            self.type("echo code $?\n")
            self.expect("code 130", turn)

    def test_rank_0_reads_the_terminal_but_not_from_the_background(self):
        for turn, form in enumerate(FORMS, 1):
            self.type(f"{SLUICE} run -n 1 {form} sed -n 's/^/got /p;q' : -n 1 true &\n")
            self.expect_stopped("sed", 1)
            self.type("fg > /dev/null; echo code $?\n")
            self.expect_stopped("sed", 0)
            self.type("answer\n")
            self.expect("got answer", turn)
            self.expect("code 0", turn)
