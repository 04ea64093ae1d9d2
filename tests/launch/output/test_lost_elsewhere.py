"""Under `--join`, no machine exits with 0 after another has lost output."""

# Each test runs by itself.

import json
import subprocess
import time

from harness import SECRET, LaunchTest, subject, wait_until
from job_test import free_port

FORMS = [(), ("--restarts", 1, "--spares", 1)]
LOST = "output was lost on machine 1"


class LostElsewhere(LaunchTest):
    def start_job(self, options, *program, **streams):
        """Only machine 1 gets the streams."""
        line = ("--nodes", 2, "--join", f"127.0.0.1:{free_port()}", "--job-name", "test", "-n", 2,
                "--report", "report", *options, *program)
        return [self.start("--node-id", node, *line, env={"SLUICE_SECRET": SECRET},
                           **(streams if node == 1 else {}))
                for node in range(3 if "--spares" in options else 2)]

    def assert_no_success(self, runs):
        self.assertEqual([run.code for run in runs], [1] * len(runs), runs[0].err)
        self.assertIn(LOST, runs[0].err)
        report = json.loads((self.directory / "report").read_text())
        self.assertEqual((report["exit_code"], report["attempts"]), (1, 1))

    def test_a_full_disk(self):
        for options in (*FORMS, ("--library", "system")):
            for program in ("echo", "result"), ("sh", "-c", f"{subject()} sum; echo result"):
                if "system" in options and "sh" in program:
                    continue
                with open("/dev/full", "w") as full:
                    self.assert_no_success(self.start_job(options, *program, stdout=full))

    def test_a_filter_that_fails_after_the_ranks_end(self):
        script = f"{subject()} sum; if [ $PMI_RANK = 1 ]; then (sleep 0.5; exit 1) & fi"
        for options in FORMS:
            self.assert_no_success(self.start_job(options, "sh", "-c", script))

    def test_a_reader_that_leaves_after_the_ranks_end(self):
        # That fills our pipe, and the rest fits into the rank's.
        script = "yes | head -c 100000; touch ended$PMI_RANK"
        runs = self.start_job((), "sh", "-c", script, stdout=subprocess.PIPE)
        wait_until(lambda: len(list(self.directory.glob("ended*"))) == 2, "the ranks' end")
        time.sleep(0.5)
        runs[1].process.stdout.close()
        self.assert_no_success(runs)
