"""Binaries that were built against MPICH 5. TEST_MPICH_5 names the folder that has it."""

import os
import re
import subprocess
import unittest
from pathlib import Path

from job_test import BUILD, KIB, SOURCE, JobTest

HERE = Path(__file__).parent
PREFIX = os.environ.get("TEST_MPICH_5")
GFORTRAN = os.environ.get("SLUICE_FC", f"{PREFIX}/bin/gfortran")  # one that can read its modules


def symbols(option, *libraries):
    return set(subprocess.check_output(["nm", "-Dj", option, *libraries], text=True).split())


@unittest.skipUnless(PREFIX, "it needs TEST_MPICH_5")
class Binaries(JobTest):
    def build(self, compiler, *words):
        folders = f"-I{PREFIX}/include", f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib"
        linking = "-Wl,-z,now,--allow-shlib-undefined,--enable-new-dtags"
        command = [compiler, *folders, *words, "-lmpi", "-w", linking]
        subprocess.run(command, cwd=self.scratch, check=True)
        return self.scratch / "a.out"

    def test_every_name_that_a_program_can_import_is_exported(self):
        def exports(folder):
            return symbols("--defined-only", f"{folder}/libmpi.so.12", f"{folder}/libmpifort.so.12")

        for_cxx = {name for name in symbols("-u", f"{PREFIX}/lib/libmpicxx.so") if "MPI" in name}
        missing = (exports(f"{PREFIX}/lib") | for_cxx) - exports(BUILD / "lib")
        internal = r"_init|_fini|MPI_F_(ARG|ERR)|mpirinitc|__mpi_c_interface|.*_assign_"
        self.assertEqual({name for name in missing if not re.match(internal, name)}, set())

    def test_constants_and_prototypes_agree(self):
        text = (SOURCE / "include/sluice_mpi/newer_constants.h").read_text()
        checks = [f"{name} != {value}" for name, value in re.findall(r"define (\w+) (.*)", text)]
        text = (BUILD / "include/sluice_mpi/functions.h").read_text()
        declarations = [
            f"{result} ({name}){rest}\n"
            for result, name, rest in re.findall(r"^(\w+) (MPI\w+)(\(.*;)", text, re.M)
            if name != "MPI_Pready_list"  # which has gained a const since MPICH 4.0
        ]
        (self.scratch / "same.c").write_text(
            f"#include <mpi.h>\n{''.join(declarations)}int main() {{ return {'||'.join(checks)}; }}"
        )
        subprocess.run([self.build("cc", "same.c")], check=True)

    def test_c(self):
        program = self.build("cc", SOURCE / "tests/mpi/special/newer_calls.c")
        self.assert_overflowed(self.run_job(program, ranks=4, nodes=2, pool=16 * KIB))

    def test_the_cxx_bindings(self):
        program = self.build("c++", HERE / "bindings.cpp", "-lmpicxx")
        report = self.run_job(program, ranks=5, nodes=2, pool=16 * KIB)
        self.assertEqual(report["output"].count("all is well"), 5)

    def test_fortran(self):
        for words in (
            [HERE / "newer_calls.F90"],
            [HERE / "newer_calls.F90", "-DUSE_MPI_F08"],
            [HERE / "markers.F90"],
            [HERE / "use_mpi.f90", HERE / "attributes_in_c.c"],
            [HERE / "use_mpi_f08.f90", HERE / "f08_statuses.c"],
        ):
            with self.subTest(words):
                program = self.build(GFORTRAN, "-fallow-argument-mismatch", *words, "-lmpifort")
                self.assertEqual(self.run_job(program, ranks=5)["output"].count("all is well"), 5)
