"""The stopwatch sees a stop where there is one and nowhere else, and catches a report that is too low."""

import json
import signal
import subprocess
import sys
import time

import processes
from job_test import BUILD, SLUICE, SOURCE, JobTest

MACHINES, RANKS_EACH = 6, 3
PAUSED = (1, 2)  # more than a recovery may fence
# The cue comes 3 s before the burst, and the pause ends 3 s after it. Either may be late on a busy host.
PAUSE_S = 6


class Stopwatch(JobTest):
    def start(self, pool, *options):
        return subprocess.Popen(
            [SLUICE, "run", "-n", str(MACHINES * RANKS_EACH), "--local-nodes", str(MACHINES),
             "--pool", pool, "--report", "report.json", BUILD / "bench/stopwatch", "--prefill", "512K",
             "--burst", "4M", *options], cwd=self.scratch, stdout=subprocess.PIPE, text=True)

    def rounds_of(self, job):
        with job:
            output = job.stdout.read()
        self.assertEqual(job.returncode, 0)
        (self.scratch / "output").write_text(output)
        return json.loads(output.splitlines()[-1])["rounds"]

    def compare(self, doctor=lambda report: None):
        report = json.loads((self.scratch / "report.json").read_text())
        doctor(report)
        (self.scratch / "doctored.json").write_text(json.dumps(report))
        return subprocess.run([sys.executable, SOURCE / "bench/stopwatch/compare.py", "output",
                               "doctored.json"], cwd=self.scratch, capture_output=True, text=True)

    def test_no_stop_is_proven_without_an_overflow(self):
        rounds = self.rounds_of(self.start("64M", "--rounds", "4"))
        self.assertEqual([each["machines_proven_stopped"] for each in rounds], [0] * 4)
        self.assertEqual(self.compare().returncode, 0)

    def test_a_long_stop_is_seen_and_bounds_the_report(self):
        job = self.start("1M", "--rounds", "1", "--lead-ms", "6000", "--late-ms", "3000", "--cue", "1")
        self.assertRegex(job.stdout.readline(), r"^cue \d+$")
        ranks = [pid for pid in processes.descendants(job.pid)
                 if int(processes.environment(pid).get("SLUICE_RANK", -1)) // RANKS_EACH in PAUSED]
        paused = {*ranks, *(int(processes.status(pid)["PPid"]) for pid in ranks)}
        processes.send_signal(paused, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        processes.send_signal(paused, signal.SIGCONT)

        [seen] = self.rounds_of(job)
        self.assertGreater(seen["running"]["at_least_ms"], 750)
        self.assertGreater(seen["strict"]["end_to_end_ms"], seen["strict"]["at_least_ms"])
        # A paused machine stops only once it has woken, and so need not overlap with the other one.
        self.assertGreaterEqual(round(seen["common_instant_share"] * MACHINES), MACHINES - len(PAUSED))
        honest = self.compare()
        self.assertEqual(honest.returncode, 0, honest.stdout + honest.stderr)

        def shorten(report):
            report["latest_recoveries"] = [each | {"began_ms": 0, "total_ms": 600, "strict_ms": 600}
                                           for each in report["latest_recoveries"]]

        for doctor, verdict in ((shorten, "BELOW"),
                                (lambda report: report.update(recoveries=0, latest_recoveries=[]),
                                 "NOT REPORTED")):
            doctored = self.compare(doctor)
            self.assertEqual(doctored.returncode, 1)
            self.assertIn(verdict, doctored.stdout)
