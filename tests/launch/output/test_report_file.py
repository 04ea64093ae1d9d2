"""Where the report goes, and that it never contradicts the exit code."""

import json
import os
import signal
import subprocess
import unittest

import network
from harness import LaunchTest, subject, wait_until
from job_test import SLUICE, free_port

STRANGER = 65534


class ReportFile(LaunchTest):
    def report(self, name="report"):
        return json.loads((self.directory / name).read_text())

    def test_on_standard_output_it_follows_the_ranks_lines_and_is_not_overwritten(self):
        (self.directory / "link").symlink_to("/dev/stdout")
        for path in ("/dev/stdout", "/proc/self/fd/1", "/dev/fd/3", "link", "log"):
            for form in ("", "--local-nodes 2"):
                line = f"{SLUICE} run -n 2 {form} --report {path} seq 20000"
                self.assert_succeeds(
                    self.start_command("sh", "-c", f"({line}; echo next) > log 3>&1"))
                before, brace, rest = (self.directory / "log").read_text().partition("{")
                self.assertEqual(len(before.splitlines()), 40000, path)
                self.assertEqual(json.loads(brace + rest.removesuffix("next\n"))["exit_code"], 0)

    def test_on_a_stream_it_knows_of_lost_output(self):
        with open("/dev/full", "w") as full:
            run = self.start("-n", 1, "--report", "/dev/stderr", "echo", stdout=full)
        self.assertEqual(run.code, 1)
        self.assertEqual(json.loads(run.err[run.err.index("{"):])["exit_code"], 1)

    def test_a_job_that_never_starts_leaves_no_earlier_report(self):
        for start in (lambda: self.start("-n", 1, "--report", "report", "./missing"),
                      lambda: self.start_node(0, 2, free_port(), "-n", 2, "--join-timeout", 0.1,
                                              "--report", "report", "true")):
            (self.directory / "report").write_text('{"exit_code": 0}')
            self.assertGreater(start().code, 0)
            self.assertFalse((self.directory / "report").exists())

    def test_it_has_a_signal_that_came_after_machine_0_had_ended(self):
        """The last rank's child keeps its machine, and so the launcher, from ending."""
        run = self.start("-n", 2, "--local-nodes", 2, "--grace", 600, "--report", "report",
                         "sh", "-c", "[ $PMI_RANK = 0 ] || sleep 1000 &")
        wait_until(lambda: "sleep" in self.processes().values(), "the child")
        wait_until(lambda: list(self.processes().values()).count("sluice-agent") == 1, "machine 0")
        os.kill(run.pid, signal.SIGINT)
        self.assert_fatal(run, "SIGINT", code=130)
        self.assertEqual(self.report()["exit_code"], 130)
        self.assertIn("SIGINT", self.report()["fatal_error"])

    def test_one_signal_ends_a_launcher_whose_report_is_blocked(self):
        os.mkfifo(self.directory / "pipe")
        runs = [self.start("-n", 2, *form, "--report", "pipe", "echo", "done")
                for form in ((), ("--local-nodes", 2))]
        wait_until(lambda: all(len(run.lines()) == 2 for run in runs), "the ranks")
        for run in runs:
            os.kill(run.pid, signal.SIGINT)
        for run in runs:
            self.assertGreater(run.code, 0)
            self.assertIn("report could not be written", run.err)

    def test_our_own_link_is_followed(self):
        (self.directory / "link").symlink_to("report")
        self.assert_succeeds(self.start("-n", 1, "--report", "link", "true"))
        self.assertEqual(self.report()["exit_code"], 0)
        self.assertTrue((self.directory / "link").is_symlink())


@unittest.skipUnless(network.IS_REAL_ROOT, "only root can play another user")
class SharedFolder(LaunchTest):
    def as_stranger(self, *command):
        return subprocess.run(command, cwd=self.directory, user=STRANGER, group=STRANGER,
                              stderr=subprocess.DEVNULL, check=False).returncode

    def start_job(self, mode):
        self.directory.chmod(mode)
        run = self.start("-n", 1, "--report", "report", subject(), "until", "stop")
        run.wait_ready(1)
        return run

    def assert_reports(self, run):
        (self.directory / "stop").touch()
        self.assert_succeeds(run)
        self.assertEqual(json.loads((self.directory / "report").read_text())["exit_code"], 0)

    def test_no_name_can_be_taken_from_a_running_job(self):
        run = self.start_job(0o1777)
        self.assertEqual(self.as_stranger("touch", f"report.{run.pid}.tmp"), 0)
        self.assertNotEqual(self.as_stranger("mkdir", "report"), 0)
        self.assertIn("still running", subprocess.check_output(
            [SLUICE, "report", self.directory / "report"], text=True))
        self.assert_reports(run)

    def test_another_users_link_is_not_followed(self):
        (self.directory / "private").write_text("precious")
        run = self.start_job(0o777)
        self.assertEqual(self.as_stranger("ln", "-s", "private", "report"), 0)
        self.assert_reports(run)
        self.assertEqual((self.directory / "private").read_text(), "precious")
