"""A program on Debian's parallel HDF5 writes the same file with Sluice as with MPICH."""

import subprocess

from job_test import HYDRA, KIB, MIB, SOURCE, JobTest

RANKS = 6


def run(*command):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)
    if result.returncode != 0:
        raise AssertionError(f"{command} gave {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout


class Volume(JobTest):
    def test_the_file_equals_mpichs(self):
        program, expected = self.scratch / "hdf5_volume", self.scratch / "mpich.h5"
        run("mpicc.mpich", "-O1", SOURCE / "tests/outside/hdf5_volume.c", "-o", program,
            "-I/usr/include/hdf5/mpich", "-lhdf5_mpich")
        # MPICH spins, so it is slow if it has more ranks than cores. The file does not depend on them.
        self.assertIn("written by MPICH", run(*HYDRA, "-n", 2, program, expected))
        self.assertEqual(run("h5ls", expected).count("Dataset {48, 48, 64}"), 5)

        for nodes in (1, 3):
            for pool in (64 * MIB, 16 * KIB):
                with self.subTest(nodes=nodes, pool=pool):
                    actual = self.scratch / f"sluice-{nodes}-{pool}.h5"
                    report = self.run_job(program, actual, ranks=RANKS, nodes=nodes, pool=pool)
                    self.assertIn("written by Sluice", report["output"])
                    self.assertEqual(run("h5diff", expected, actual), "")
                    if pool < MIB:
                        self.assert_overflowed(report)
