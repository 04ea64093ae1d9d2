"""conda-forge's builds for MPICH 5 give the same results under a plain `sluice run`.

TEST_CONDA_PREFIX is their environment, and TEST_SLUICE may name an installed `sluice`."""

import json
import os
import subprocess
import unittest
from pathlib import Path

from job_test import SLUICE, scratch_folder

PREFIX = Path(os.environ["TEST_CONDA_PREFIX"])
PROGRAMS = Path(__file__).resolve().parent / "programs.py"


class CondaPackages(unittest.TestCase):
    def run_under(self, launcher, package):
        folder = scratch_folder(self.addCleanup)
        command = ["micromamba", "run", "--prefix", PREFIX, *launcher, "-n", "6",
                   "python", PROGRAMS, package]
        output = subprocess.check_output(command, cwd=folder, stdin=subprocess.DEVNULL, text=True,
                                         env={**os.environ, "OMP_NUM_THREADS": "1"}, timeout=600)
        return folder, *output.split(" ", 1)

    def assert_gives_mpichs_results(self, package):
        _, their_library, expected = self.run_under(["mpiexec"], package)
        sluice = [os.environ.get("TEST_SLUICE", SLUICE), "run", "--local-nodes", "3",
                  "--pool", "16K", "--report", "report.json"]
        folder, our_library, results = self.run_under(sluice, package)
        self.assertEqual((their_library, our_library), ("MPICH", "Sluice"))
        self.assertEqual(results, expected)
        return json.loads((folder / "report.json").read_text())

    def test_mpi4py_through_overflows(self):
        self.assertGreater(self.assert_gives_mpichs_results("mpi4py")["recoveries"], 0)

    def test_h5py(self):
        self.assert_gives_mpichs_results("h5py")

    def test_netcdf4(self):
        self.assert_gives_mpichs_results("netcdf4")

    def test_petsc4py(self):
        self.assert_gives_mpichs_results("petsc4py")

    def test_dolfinx(self):
        self.assert_gives_mpichs_results("dolfinx")
