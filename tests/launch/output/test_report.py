"""The file that --report writes."""

import json
import os
import signal
import socket
import time

from harness import FATAL, LaunchTest, subject
from job_test import SLUICE


class Report(LaunchTest):
    def take_report(self):
        (file,) = self.directory.glob("report*")
        report = json.loads(file.read_text())
        file.unlink()
        return report

    def test_it_covers_the_whole_job(self):
        for runs in self.each_form(6, "--pool", "256K", "--report", "report", subject(), "overflow"):
            self.assert_succeeds(*runs)
            report = self.take_report()
            self.assertEqual((report["ranks"], report["fatal_error"]), (6, None))
            self.assertIn(report["nodes"], (1, 3))
            self.assertGreaterEqual(report["bytes_delivered"], 5 * 50 * 8000)
            self.assertLessEqual(report["pool_peak_bytes"], 256 * 1024)
            for field in ("recoveries", "quiesced_ms", "held_ms", "messages_rejected",
                          "pool_peak_bytes", "send_copy_peak_bytes", "agent_peak_rss_bytes"):
                self.assertGreater(report[field], 0, field)
            self.assertIn("bytes_resent", report)

            times, latest = report["recovery_ms"], report["latest_recoveries"]
            self.assertTrue(0 < times["p50"] <= times["p99"] <= times["max"], times)
            self.assertEqual(len(latest), report["recoveries"])
            self.assertEqual(max(recovery["total_ms"] for recovery in latest), times["max"])
            self.assertEqual(len(report["slow_recoveries"]), report["recoveries_over_100ms"])

    def test_it_says_which_job_it_is_of(self):
        began = time.strftime("%FT%TZ", time.gmtime(time.time() - 1))
        for runs in self.each_form(3, "--job-name", "line/7", "--report", "report-%j", subject(), "sum"):
            self.assert_succeeds(*runs)
            summary = self.start_command(SLUICE, "report", "report-line_7")
            self.assert_succeeds(summary)
            report = self.take_report()
            self.assertEqual(report["job_name"], "line/7")
            self.assertTrue(began <= report["started_at"] <= time.strftime("%FT%TZ", time.gmtime(time.time())))
            self.assertIn(report["started_at"] + ", as line/7", summary.out)

    def test_a_job_without_a_name_goes_by_its_schedulers_or_gets_a_file_of_its_own(self):
        step = {"SLURM_JOB_ID": "12", "SLURM_STEP_ID": "3", "SLURM_STEP_NUM_TASKS": "1"}
        as_task = ("sh", "-c", 'SLURM_TASK_PID=$$ exec "$@"', "sh", SLUICE, "run", "-n", 1)
        for env in (step, *[{}, {"SLURM_JOB_ID": "12"}] * 2):
            self.assert_succeeds(self.start_command(*as_task, "--report", "report-%j", subject(), "sum", env=env))
        self.assertEqual(len(list(self.directory.glob("report-*"))), 5)
        self.assertEqual(json.loads((self.directory / "report-12.3").read_text())["job_name"], "12.3")

    def test_after_a_fatal_error_it_has_the_cause(self):
        for runs in self.each_form(3, "--report", "report", subject(), "abort", 7):
            self.assertEqual({run.code for run in runs}, {7})
            report = self.take_report()
            self.assertIn(FATAL + report["fatal_error"], runs[0].err)
            self.assertEqual((report["exit_code"], report["recoveries"]), (7, 0))

    def test_the_launcher_writes_it_if_machine_zero_is_dead(self):
        run = self.start("-n", 2, "--local-nodes", 2, "--report", "report", subject(), "until", "x")
        os.kill(run.wait_ready(2)[0][1], signal.SIGKILL)
        self.assert_fatal(run, "agent of machine 0")
        self.assertIn("agent of machine 0", self.take_report()["fatal_error"])

    def start_nodes_and_kill_machine_zero(self):
        runs = self.start_nodes(3, "-n", 3, "--report", "report", subject(), "until", "x")
        for run in runs:
            run.wait_ready(1)
        os.kill(runs[0].pid, signal.SIGKILL)
        return runs

    def test_with_join_the_deputy_writes_it_if_machine_zero_is_dead(self):
        (self.directory / "report").write_text('{"fatal_error": "of an earlier job"}')
        for run in self.start_nodes_and_kill_machine_zero()[1:]:
            self.assert_fatal(run, f"{FATAL}machine 0 ({socket.gethostname()}) was silent")
        report = self.take_report()
        self.assertIn("machine 0", report["fatal_error"])
        self.assertEqual((report["exit_code"], report["nodes"]), (75, 3))
        self.assertEqual([lost["machine"] for lost in report["lost_machines"]], [0])
        self.assertNotIn("recoveries", report)

    def test_the_deputy_spares_a_report_from_a_machine_zero_that_is_only_cut_off(self):
        runs = self.start_nodes_and_kill_machine_zero()
        (self.directory / "report").write_text('{"recoveries": 7}')
        for run in runs[1:]:
            self.assert_fatal(run, "machine 0")
        self.assertEqual(self.take_report(), {"recoveries": 7})

    def test_a_pipe_is_written_to_and_not_replaced(self):
        os.mkfifo(self.directory / "pipe")
        run = self.start("-n", 1, "--report", "pipe", "true")
        self.assertEqual(json.loads((self.directory / "pipe").read_text())["ranks"], 1)
        self.assert_succeeds(run)
        self.assertTrue((self.directory / "pipe").is_fifo())

    def test_a_report_that_is_lost_fails_the_run(self):
        (self.directory / "gone").mkdir()
        self.assert_refused(self.start("-n", 1, "--report", "gone/r", "rmdir", "gone"), "gone/r")
