"""Debian's MPICH builds of NetPIPE and of ScaLAPACK's testers, unmodified. They check themselves."""

import json
import os
import re
import subprocess
from pathlib import Path

from job_test import BUILD, KIB, MIB, JobTest, sluice_run

DEFAULT_POOL, SMALL_POOL = 64 * MIB, 16 * KIB
TESTERS = next(Path("/usr/lib").glob("*/scalapack/mpich-tests"))
DEBIAN_INPUTS = Path("/usr/share/scalapack")

# A prefix for a command, which makes it overflow SMALL_POOL; and what it prints when it has.
LATE_RECEIVER = ("/usr/bin/env", f"LD_PRELOAD={BUILD}/tests/liblate_receiver.so")
WAS_LATE = "a receive was late"

os.environ["OPENBLAS_NUM_THREADS"] = "1"


class NetPipe(JobTest):
    def check_integrity(self, *mode, repeats=20, prefix=()):
        """Returns the reports with the small pool."""
        reports = []
        for nodes in (1, 2):
            for pool in (DEFAULT_POOL, SMALL_POOL):
                report = self.run_job(*(prefix if pool == SMALL_POOL else ()), "/usr/bin/NPmpich2",
                                      "-i", "-n", repeats, "-u", 2 * MIB, *mode,
                                      ranks=2, nodes=nodes, pool=pool)
                self.assertEqual(report["output"].count("Integrity check passed"), 38)
                self.assertNotIn("failed", report["output"])
                reports += [report] if pool == SMALL_POOL else []
        return reports

    # In these a rank has one message on its way at most, and its receive is nearly always there
    # first, so no pool is sure to overflow.
    def test_ping_pong(self):
        self.check_integrity()

    def test_preposted_receives(self):
        self.check_integrity("-a")

    def test_synchronous_sends(self):
        self.check_integrity("-S")

    def test_both_ways_at_once(self):
        self.check_integrity("-2", "-a")

    def test_stream(self):
        for report in self.check_integrity("-s", repeats=200, prefix=LATE_RECEIVER):
            self.assertIn(WAS_LATE, report["output"])
            self.assert_overflowed(report)


def input_file(*lines):
    """The testers read a title, a machine, a file name and a device (6: print) before all else."""
    return "\n".join(["'larger matrices'", "'Sluice'", "'unused'", "6", *map(str, lines), ""])


GRIDS = (3, "2 1 4", "2 4 1")
# Debian's inputs stop at 17 x 13, whose messages all fit in the smallest pool at once. These have
# panels that are larger than that pool, but small enough to be sent unasked.
LARGER_INPUTS = {
    "LU.dat": input_file(2, "200 301", "200 301", 2, "32 48", 1, 40, 1, 20, *GRIDS, 1.0, "F"),
    "LLT.dat": input_file("'U'", 2, "200 301", 2, "32 48", 1, 40, 1, 20, *GRIDS, 3.0, "F"),
    "QR.dat": input_file(2, "'QR' 'LQ'", 2, "200 301", "180 250", 2, "32 48", "32 48", *GRIDS, 5.0),
}


class ScaLapack(JobTest):
    def factorize(self, tester, input_name, text, passes, prefix=(), **options):
        report = self.run_job(*prefix, TESTERS / tester, ranks=4, files={input_name: text}, **options)
        self.assertRegex(report["output"], rf"\b{passes} tests completed and passed")
        self.assertRegex(report["output"], r"\b0 tests completed and failed")
        return report

    def run_tester(self, tester, input_name, debian_passes, larger_passes):
        debians, larger = (DEBIAN_INPUTS / input_name).read_text(), LARGER_INPUTS[input_name]
        self.factorize(tester, input_name, debians, debian_passes)
        self.factorize(tester, input_name, debians, debian_passes, nodes=2, pool=SMALL_POOL)
        for nodes in (1, 4):
            self.factorize(tester, input_name, larger, larger_passes, nodes=nodes)
            report = self.factorize(tester, input_name, larger, larger_passes, LATE_RECEIVER,
                                    nodes=nodes, pool=SMALL_POOL)
            self.assertIn(WAS_LATE, report["output"])
            self.assert_overflowed(report)

    def test_lu(self):
        self.run_tester("xdlu", "LU.dat", 240, 12)

    def test_cholesky(self):
        self.run_tester("xdllt", "LLT.dat", 432, 12)

    def test_qr(self):
        self.run_tester("xdqr", "QR.dat", 352, 24)


class Blacs(JobTest):
    def run_tester(self, tester, nodes, pool):
        """Its last test is of BLACS_ABORT, so the job must end in MPI_Abort(-1)."""
        for path in (DEBIAN_INPUTS / "BLACS").glob("*.dat"):
            (self.scratch / path.name).symlink_to(path)
        prefix = LATE_RECEIVER if pool == SMALL_POOL else ()
        command = sluice_run(*prefix, TESTERS / tester, ranks=4, local_nodes=nodes, pool=pool,
                             grace=1, report="report.json")
        job = subprocess.run(command, cwd=self.scratch, stdin=subprocess.DEVNULL, text=True,
                             capture_output=True, timeout=240)
        self.assertIn("called MPI_Abort with code -1", job.stderr)
        self.assertEqual(job.returncode, 255)
        self.assertEqual(WAS_LATE in job.stderr, pool == SMALL_POOL)
        self.assertIn("The final auxiliary test is for BLACS_ABORT", job.stdout)
        counts = re.findall(r"(\d+) PASSED, +\d+ SKIPPED, +(\d+) FAILED", job.stdout)
        self.assertEqual([sum(map(int, column)) for column in zip(*counts)], [28618, 0])
        self.assertNotRegex(job.stdout, r"(?m)^ *FAILED|ERROR")
        return json.loads((self.scratch / "report.json").read_text())

    def test_c_interface(self):
        self.run_tester("xCbtest", 1, DEFAULT_POOL)

    def test_c_interface_overflows(self):
        self.assert_overflowed(self.run_tester("xCbtest", 2, SMALL_POOL))

    def test_fortran_interface(self):
        self.run_tester("xFbtest", 2, DEFAULT_POOL)

    def test_fortran_interface_overflows(self):
        self.assert_overflowed(self.run_tester("xFbtest", 1, SMALL_POOL))
