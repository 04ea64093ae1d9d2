"""The full-scale series, on local nodes, and the options that it gives the main job."""

import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from job_test import BUILD, SANITIZED, SLUICE, SOURCE

SCALE = SOURCE / "bench/scale"
MACHINES = 3
# Under TSan on a busy host, a storm's step can take half a minute.
PATIENCE, SECONDS = (("--patience", "150"), 400) if SANITIZED else ((), 200)


def main_job(*options):
    output = subprocess.check_output([SLUICE, "run", "-n", "6", "--local-nodes", "3",
                                      BUILD / "bench/main_job", *options], text=True, timeout=100)
    return json.loads(output.splitlines()[-1])


class Series(unittest.TestCase):
    def test_results_become_tables(self):
        with tempfile.TemporaryDirectory() as folder:
            results = Path(folder) / "results.jsonl"
            subprocess.run([sys.executable, SCALE / "series.py", "--build", BUILD, "--local", *PATIENCE,
                            "--machines", str(MACHINES), "--length", "0.01", "--output", folder,
                            "startup", "incast-prefilled", "storm", "plain"], check=True, timeout=SECONDS)
            kinds = [json.loads(line)["kind"] for line in results.read_text().splitlines()]
            tables = subprocess.check_output([sys.executable, SCALE / "tables.py", results], text=True)
        self.assertEqual(kinds, ["startup", "incast-prefilled", "storm", "plain"])
        self.assertRegex(tables, r"at least 200 recoveries.*missed.*on local nodes")
        self.assertRegex(tables, r"a machine killed.*not measured")

    def test_rules_take_turns_and_a_cued_machine_is_paused(self):
        with tempfile.TemporaryDirectory() as folder:
            results = Path(folder) / "results.jsonl"
            lines = subprocess.check_output(
                [sys.executable, SCALE / "series.py", "--series", "recovery", "--build", BUILD, *PATIENCE,
                 "--old-build", BUILD, "--rules", "default,old", "--local", "--machines", str(MACHINES),
                 "--length", "0.01", "--turns", "2", "--paused", "1", "--pause-seconds", "2",
                 "--output", folder, "incast", "paused-*-default"], text=True, timeout=SECONDS)
            records = [json.loads(line) for line in results.read_text().splitlines()]
            tables = subprocess.check_output([sys.executable, SCALE / "tables.py", results], text=True)
        self.assertEqual([record["rule"] for record in records], ["default", "old"] * 2 + ["default"])
        self.assertGreater(records[-1]["stopwatch"]["freezes_per_machine_minute"], 0)
        self.assertGreater(records[-1]["stopwatch"]["seconds"], 2)
        if not SANITIZED:  # a round whose pause never comes waits for it for 30 s
            self.assertLess(records[-1]["stopwatch"]["seconds"], 30)
        self.assertRegex(lines, r"all 2 of incast-3 old: \d+ recoveries")
        self.assertRegex(tables, r"\| incast \| 3 \| old \|")
        self.assertRegex(tables, r"Timed from outside(.|\n)*\| paused \| 3 \| default \| 1 \|")

    def test_timing_options_leave_the_digest_alone(self):
        job = ("--steps", "4", "--late-every", "2", "--prefill", "1M")
        varied = main_job(*job, "--busy-ms", "5", "--rest-ms", "1", "--collect-at-end",
                          "--seconds", "1000", "--progress")
        self.assertEqual(varied["digest"], main_job(*job)["digest"])

    def test_a_time_limit_ends_the_job_cleanly(self):
        self.assertLess(main_job("--steps", "10000000", "--seconds", "0.1")["steps"], 10_000_000)
