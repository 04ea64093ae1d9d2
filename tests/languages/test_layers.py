"""Programs in other languages than C check themselves, with and without an overflow."""

import os
import shutil
import subprocess
from pathlib import Path

from job_test import BUILD, KIB, MIB, JobTest

HERE = Path(__file__).parent
MPIFORT = BUILD / "bin/mpifort"


class LanguageTest(JobTest):
    def build(self, compiler, *sources):
        program = self.scratch / "program"
        command = [compiler, "-O1", *(HERE / source for source in sources), "-o", program]
        result = subprocess.run(command, cwd=self.scratch, capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stderr)
        return program

    def run_everywhere(self, program):
        for nodes in (1, 3):
            for pool in (64 * MIB, 16 * KIB):
                with self.subTest(nodes=nodes, pool=pool):
                    report = self.run_job(program, ranks=5, nodes=nodes, pool=pool)
                    self.assertEqual(report["output"].count("all is well"), 5)
                    if pool < MIB:
                        self.assert_overflowed(report)


class Fortran(LanguageTest):
    def test_use_mpi(self):
        self.run_everywhere(self.build(MPIFORT, "use_mpi.f90", "attributes_in_c.c"))

    def test_use_mpi_f08(self):
        for compiler in MPIFORT, "mpifort.mpich":
            self.run_everywhere(self.build(compiler, "use_mpi_f08.f90", "f08_statuses.c"))

    def test_mpif_h(self):
        self.run_everywhere(self.build(BUILD / "bin/mpif77", "mpif_h.f"))

    def test_built_against_mpich(self):
        self.run_everywhere(self.build("mpifort.mpich", "use_mpi.f90", "attributes_in_c.c"))

    def test_a_program_finds_sluice_without_the_launcher(self):
        program = self.build(MPIFORT, "mpif_h.f")
        environment = {**os.environ, "LD_LIBRARY_PATH": "", "LD_BIND_NOW": "1"}
        libraries = subprocess.check_output(["ldd", program], env=environment, text=True)
        self.assertIn(f"{BUILD}/lib/libmpich.so.12", libraries)
        self.assertIn("all is well", subprocess.check_output([program], env=environment, text=True))

    def test_a_shell_builds_with_the_answers_to_open_mpis_queries(self):
        compiling, linking = (subprocess.check_output([MPIFORT, f"-showme:{part}"], text=True).strip()
                              for part in ("compile", "link"))
        subprocess.run(f"gfortran {compiling} '{HERE}/addresses.f90' {linking} && ./a.out", shell=True,
                       cwd=self.scratch, check=True)

    def test_mpi_4_1(self):
        for options in ["-DUSE_MPI_F08"], []:
            subprocess.run([MPIFORT, *options, HERE / "newer_calls.F90"], cwd=self.scratch, check=True)
            self.assertIn("all is well", self.run_job(self.scratch / "a.out", ranks=1)["output"])

    def test_cmake_finds_both_interfaces(self):
        (self.scratch / "CMakeLists.txt").write_text(
            "cmake_minimum_required(VERSION 3.22)\nproject(User Fortran)\n"
            "find_package(MPI REQUIRED)\n"
            'message("${MPI_Fortran_HAVE_F77_HEADER} ${MPI_Fortran_HAVE_F90_MODULE} '
            '${MPI_Fortran_LIBRARIES}")\n')
        output = subprocess.check_output(["cmake", "-S.", "-Bb", f"-DMPI_Fortran_COMPILER={MPIFORT}"],
                                         cwd=self.scratch, stderr=subprocess.STDOUT, text=True)
        self.assertRegex(output, f"TRUE TRUE .*{BUILD}/lib/libmpich.so")

    def test_cmakes_link_flags_suit_a_tool_without_mpi(self):
        (self.scratch / "tool.f90").write_text(
            "integer a(2, 2); call clear(a(1, :)); end\nsubroutine clear(a); integer a(2); a = 0; end\n")
        (self.scratch / "CMakeLists.txt").write_text(
            "cmake_minimum_required(VERSION 3.22)\nproject(User Fortran)\nfind_package(MPI REQUIRED)\n"
            'set(CMAKE_EXE_LINKER_FLAGS "${MPI_Fortran_LINK_FLAGS}")\nadd_executable(tool tool.f90)\n')
        for arguments in ["-S.", "-Bb", f"-DMPI_Fortran_COMPILER={MPIFORT}"], ["--build", "b"]:
            subprocess.run(["cmake", *arguments], cwd=self.scratch, check=True)

    def test_mold_takes_our_libraries_by_their_paths_as_cmake_gives_them(self):
        if not shutil.which("ld.mold"):
            self.skipTest("it needs mold")
        libraries = [BUILD / "lib" / name for name in
                     ("libsluice-packing.a", "libsluice-stubs.a", "libmpichfort.so", "libmpich.so")]
        subprocess.run(["gfortran", "-fuse-ld=mold", f"-I{BUILD}/include", HERE / "send_from_view.f90", *libraries],
                       cwd=self.scratch, check=True)

    def test_cmake_may_name_libm_before_mpi(self):
        libraries = {"by_target": "m MPI::MPI_Fortran",
                     "by_variable": "m ${MPI_Fortran_LIBRARIES}",
                     "static_runtime": "-static-libgfortran m MPI::MPI_Fortran"}
        (self.scratch / "CMakeLists.txt").write_text(
            "cmake_minimum_required(VERSION 3.22)\nproject(User Fortran)\nfind_package(MPI REQUIRED)\n"
            "include_directories(${MPI_Fortran_INCLUDE_DIRS})\n" +
            "".join(f'add_executable({name} "{HERE}/send_from_view.f90")\ntarget_link_libraries({name} {line})\n'
                    for name, line in libraries.items()))
        for arguments in ["-S.", "-Bb", f"-DMPI_Fortran_COMPILER={MPIFORT}"], ["--build", "b"]:
            subprocess.run(["cmake", *arguments], cwd=self.scratch, check=True)
        for name in libraries:
            with self.subTest(name):
                job = subprocess.run([self.scratch / "b" / name], capture_output=True, text=True, timeout=120)
                self.assertIn("is a pointer to a component", job.stderr)


class CxxBindings(LanguageTest):
    def test_built_against_mpich(self):
        self.run_everywhere(self.build("mpicxx.mpich", "bindings.cpp"))
