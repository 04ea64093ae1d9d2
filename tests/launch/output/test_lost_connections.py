"""The report's count of lost connections."""

import json
import subprocess
import unittest

from harness import PROGRAMS, LaunchTest
from job_test import BUILD, SANITIZED


class LostConnections(LaunchTest):
    @unittest.skipIf(SANITIZED, "a sanitized library cannot be loaded by a program that is not")
    def test_a_job_with_no_fault_loses_no_connection(self):
        program = self.directory / "results"
        source = PROGRAMS / "results_to_collector.c"
        subprocess.run([BUILD / "bin/mpicc", source, "-o", program], check=True)
        run = self.start("-n", 32, "--local-nodes", 16, "--report", "report", program)
        self.assertEqual(run.code, 0, run.err)
        report = json.loads((self.directory / "report").read_text())
        self.assertEqual(report["bulk_connections_lost"], 0, "connections are said to be lost")
