"""What a report advises, the page that `sluice report` draws, and --metrics."""

import json
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.request

import processes
from job_test import SOURCE, free_port
from scene import PATIENCE, WAITING, SceneTest, counts, sluice

FLOOD_BYTES = 100 * 8000
PROMTOOL = shutil.which("promtool") or SOURCE / "build/tools/promtool"  # by tools/unpack-program


class Report(SceneTest):
    def overflow(self, **options):
        self.flag("flood")
        self.start("late-collector", ranks=6, local_nodes=6, tree_radix=2, pool="128K",
                   recovery="global", **options)
        self.status_when(lambda status: counts(status).get(WAITING) == 5)  # all has been sent
        return self.status_when(lambda status: status["recoveries"] > 0 and any(
            any(rank["peak_bytes"]) for rank in status["pool_history"]["collectors"]))

    def test_the_suggested_pool_avoids_overflow(self):
        self.overflow()
        self.finish()
        report = self.report()
        self.assertEqual(report["busiest_collectors"][0]["rank"], 0)
        self.assertEqual({sender["rank"] for sender in report["heaviest_senders"][:2]}, {1, 2})
        self.assertGreater(max(report["pool_history"]["collectors"][0]["peak_bytes"]), 100_000)
        self.assertLess(report["pool_to_avoid_overflow_bytes"], 1.5 * 2 * FLOOD_BYTES)
        summary = sluice("report", self.scratch / "report.json").stdout
        pool = re.search(r"--pool (\w+) would have avoided overflow", summary)[1]

        for flag in ("ready", "go"):
            (self.scratch / flag).unlink()
        self.start("late-collector", ranks=6, local_nodes=6, pool=pool)
        self.status_when(lambda status: status["pool_peak_bytes"] > 2 * FLOOD_BYTES)
        self.finish()
        self.assertEqual(self.report()["overflow_episodes"], 0)
        self.assertIsNone(self.report()["pool_to_avoid_overflow_bytes"])

    def assert_covers_the_job_after_the_death_of(self, machine):
        self.overflow(grace=0)
        time.sleep(4)  # the ranks' counters are on their way to the root
        self.signal_agents([machine], signal.SIGKILL)
        self.assertEqual(self.job.wait(PATIENCE), 75)
        report = self.report()
        self.assertIn(f"machine {machine}", report["fatal_error"])
        self.assertGreater(report["recoveries"], 0)
        self.assertEqual({sender["rank"] for sender in report["heaviest_senders"][:2]}, {1, 2})
        self.assertRegex(sluice("report", self.scratch / "report.json", "--html").stdout,
                         f"Failed .*machine {machine}")

    def test_a_failed_jobs_report_covers_the_dead_machine(self):
        self.assert_covers_the_job_after_the_death_of(2)

    def test_a_failed_jobs_report_outlives_machine_0(self):
        self.assert_covers_the_job_after_the_death_of(0)

    def test_the_page_stands_alone_in_a_browser(self):
        self.overflow()
        self.finish()
        hostile = {**self.report(), "fatal_error": "<script>document.write(6 * 7777)</script>"}
        (self.scratch / "report.json").write_text(json.dumps(hostile))
        self.assertEqual(sluice("report", "report.json", "--html", cwd=self.scratch).returncode, 0)
        self.assertNotRegex((self.scratch / "report.html").read_text(), r"src=|href=|url\(|<script")
        page = subprocess.run(
            ["chromium", "--headless", "--no-sandbox", f"--user-data-dir={self.scratch}/browser",
             "--host-resolver-rules=MAP * ~NOTFOUND", "--dump-dom", self.scratch / "report.html"],
            capture_output=True, text=True, timeout=PATIENCE).stdout
        self.assertEqual(page.count("<svg"), 3)
        for words in ("100 ms", "drain", "Heaviest senders", "would have avoided", "&lt;script"):
            self.assertIn(words, page)

    def test_a_malformed_report_gets_one_line(self):
        whole = self.run_job("status_scenes", "send-first", ranks=2)
        path = self.scratch / "bad.json"
        for text in ("", "[]", "{}", "\0\1", "[" * 100_000, json.dumps(whole)[:200], '{"a":1e999}',
                     json.dumps({**whole, "ranks": "two"}),
                     json.dumps({**whole, "latest_recoveries": [1]})):
            path.write_text(text)
            self.assert_one_line_error(sluice("report", path, "--html"), "is not a report")
        self.assert_one_line_error(sluice("report", self.scratch), "is not a report")
        self.assert_one_line_error(sluice("report", self.scratch / "none"), "cannot read")


class Metrics(SceneTest):
    def test_promtool_accepts_the_whole_jobs_counters(self):
        port = free_port()
        self.flag("flood")
        self.start("late-collector", ranks=4, local_nodes=4, pool="128K", metrics=port)
        for nonsense in (b"", b"GET", b"\xff" * 9000) * 10:
            caller = socket.create_connection(("127.0.0.1", port))
            self.addCleanup(caller.close)
            caller.send(nonsense)

        def scrape():
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://127.0.0.1:{port}/metrics").read().decode()

        # Only ranks on other machines than 0 have that much copied.
        processes.wait_until(lambda: re.search(r"\nsluice_send_copy_peak_bytes \d{6}", scrape()),
                             PATIENCE, "the senders' counters")
        check = subprocess.run([PROMTOOL, "check", "metrics"], input=scrape(), text=True,
                               capture_output=True)
        self.assertEqual(check.returncode, 0, check.stderr)
        self.assert_one_line_error(sluice("run", "-n", 1, "--metrics", port, "true"), "--metrics")
        self.finish()
