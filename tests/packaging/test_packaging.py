"""What `cmake --install` and the Debian package give to users and to their build systems."""

import os
import re
import subprocess
import unittest
from pathlib import Path

from job_test import BUILD, HYDRA, SOURCE, exit_code_of_tcp_check, scratch_folder

HERE = Path(__file__).resolve().parent
HELLO = HERE / "project" / "hello.c"


def run(*command, **variables):
    result = subprocess.run([str(word) for word in command], text=True, timeout=300, check=False,
                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, env={**os.environ, **variables})
    assert result.returncode == 0, f"{command}: {result.stdout}"
    return result.stdout


class Scratch(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = scratch_folder(cls.addClassCleanup)

    def assert_runs_mpichs_programs(self, prefix):
        program = self.directory / "for_mpich"
        run("mpicc.mpich", HELLO, "-o", program)
        self.assertIn("3 ranks on Sluice", run(prefix / "bin/sluice", "run", "-n", 3, program))
        library = run(prefix / "bin/sluice", "--libdir").strip()
        self.assertEqual(library, f"{prefix}/lib/sluice/lib")
        self.assertIn("4 ranks on Sluice",
                      run(*HYDRA, "-hosts", "a,b", "-n", 4, program, LD_LIBRARY_PATH=library))


class Installed(Scratch):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        run("cmake", "--install", BUILD, "--prefix", cls.directory / "elsewhere")
        cls.prefix = (cls.directory / "elsewhere").rename(cls.directory / "moved")

    def assert_is_ours(self, program):
        library = re.search(r"libmpich.so.12 => (\S+)", run("ldd", program))[1]
        self.assertEqual(Path(library).resolve().parent, self.prefix / "lib/sluice/lib")
        self.assertIn("2 ranks on Sluice", run(self.prefix / "bin/mpiexec.sluice", "-n", 2, program))

    def test_programs_built_for_mpich(self):
        self.assert_runs_mpichs_programs(self.prefix)

    def test_compiler_wrappers(self):
        for wrapper in ("mpicc", "mpicxx", "mpic++", "mpiCC"):
            run(self.prefix / f"bin/{wrapper}.sluice", HELLO, "-o", self.directory / wrapper)
            self.assert_is_ours(self.directory / wrapper)

    def test_pkg_config(self):
        flags = run("pkg-config", "--cflags", "--libs", "sluice",
                    PKG_CONFIG_PATH=f"{self.prefix}/lib/pkgconfig")
        run("cc", HELLO, "-o", self.directory / "configured", *flags.split())
        self.assert_is_ours(self.directory / "configured")

    def test_find_package(self):
        for index, hints in enumerate(([f"-DMPI_HOME={self.prefix}/lib/sluice"],
                                       [f"-DCMAKE_PREFIX_PATH={self.prefix}",
                                        "-DMPI_EXECUTABLE_SUFFIX=.sluice"])):
            with self.subTest(hints):
                build = self.directory / f"project{index}"
                run("cmake", "-G", "Ninja", "-S", HERE / "project", "-B", build, *hints)
                run("cmake", "--build", build)
                run("ctest", "--test-dir", build, "--output-on-failure")
                self.assert_is_ours(build / "hello")

    def test_the_man_page_has_every_command_and_option(self):
        page = run("man", "--warnings", "-M", self.prefix / "share/man", "sluice",
                   LC_ALL="C", MANWIDTH="200")
        self.assertNotIn("warning", page)
        sluice = self.prefix / "bin/sluice"
        commands = re.findall(r"^  ([a-z]+)  ", run(sluice, "--help"), re.MULTILINE)
        self.assertIn("run", commands)
        for command in commands:
            self.assertIn(f"sluice {command}", page)
            for option in re.findall(r"--[a-z][a-z-]+", run(sluice, command, "--help")):
                self.assertIn(option, page)

    def test_help_has_examples(self):
        for command in (["sluice"], ["sluice", "run"], ["mpiexec.sluice"]):
            text = run(self.prefix / "bin" / command[0], *command[1:], "--help")
            self.assertRegex(text, r"Examples:\n  \S")


class Package(Scratch):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", cls.directory)
        (cls.package,) = cls.directory.glob("sluice_*.deb")
        cls.root = cls.directory / "root"
        run("dpkg-deb", "--extract", cls.package, cls.root)

    def test_it_works(self):
        self.assert_runs_mpichs_programs(self.root / "usr")

    def test_it_has_the_program_that_sluice_check_runs(self):
        check = subprocess.run([self.root / "usr/bin/sluice", "check"], text=True, timeout=300,
                               stdin=subprocess.DEVNULL, capture_output=True, check=False)
        self.assertIn("Every byte was right", check.stdout, check.stderr)
        self.assertEqual(check.returncode, exit_code_of_tcp_check(check.stdout), check.stderr)

    def test_it_reads_and_writes_files(self):
        program = self.directory / "files"
        run("mpicc.mpich", "-w", SOURCE / "tests/mpi/files.c", "-o", program)
        run(self.root / "usr/bin/sluice", "run", "-n", 4, program)

    def test_it_shares_no_file_with_mpich(self):
        ours = {f"/{path.relative_to(self.root)}" for path in self.root.rglob("*") if not path.is_dir()}
        theirs = set(run("dpkg", "--listfiles", "mpich", "libmpich12", "libmpich-dev").splitlines())
        self.assertIn("/usr/bin/mpiexec.mpich", theirs)
        self.assertIn("/usr/bin/mpiexec.sluice", ours)
        self.assertEqual(ours & theirs, set())
        # Nor with the links that update-alternatives makes, or the loader's and compiler's paths.
        self.assertEqual([path for path in ours if "sluice" not in path], [])

    def test_it_neither_needs_nor_replaces_mpich(self):
        relations = run("dpkg-deb", "--field", self.package,
                        "Depends", "Conflicts", "Breaks", "Replaces", "Provides")
        self.assertIn("libssl", relations)
        self.assertNotIn("mpi", relations)
        self.assertNotIn("shlibs", run("dpkg-deb", "--info", self.package))
