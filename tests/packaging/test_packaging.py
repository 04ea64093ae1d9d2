"""What `cmake --install` and the Debian package give to users and to their build systems."""

import os
import re
import shutil
import subprocess
import unittest
from pathlib import Path

from job_test import BUILD, HYDRA, SOURCE, exit_code_of_tcp_check, scratch_folder
from open_bug import open_bug

HERE = Path(__file__).resolve().parent
HELLO = HERE / "project" / "hello.c"
ENDLESS_INPUT = os.pipe()[0]


def run(*command, **variables):
    # mpiexec passes the end of its input on, and dies of SIGPIPE if the ranks have ended by then.
    stdin = ENDLESS_INPUT if command[0] == HYDRA[0] else subprocess.DEVNULL
    result = subprocess.run([str(word) for word in command], text=True, timeout=300, check=False,
                            stdin=stdin, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, env={**os.environ, **variables})
    assert result.returncode == 0, f"{command}: {result.stdout}"
    return result.stdout


MPICH = Path(run("cc", "-print-file-name=libmpich.so.12").strip())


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
        self.assert_refuses_mpich(program)

    def assert_refuses_mpich(self, program):
        with self.assertRaisesRegex(AssertionError, "has loaded another MPI library .MPICH") as failure:
            run(*HYDRA, "-n", 2, program, LD_LIBRARY_PATH=str(MPICH.parent))
        self.assertNotIn("ranks on", str(failure.exception))

    def test_nothing_looks_for_libraries_in_the_working_directory(self):
        """An empty or relative element of a RUNPATH would."""
        for folder in (BUILD / "bin", BUILD / "lib", BUILD / "libexec", self.prefix):
            for file in folder.rglob("*"):
                if not file.is_file() or not file.read_bytes().startswith(b"\x7fELF"):
                    continue
                for paths in re.findall(r"PATH\).*\[(.*)\]", run("readelf", "-d", file)):
                    for path in paths.split(":"):
                        self.assertRegex(path, r"^(/|\$ORIGIN)", file)

    def test_programs_built_for_mpich(self):
        self.assert_runs_mpichs_programs(self.prefix)

    def test_compiler_wrappers(self):
        for wrapper in ("mpicc", "mpicxx", "mpic++", "mpiCC"):
            run(self.prefix / f"bin/{wrapper}.sluice", HELLO, "-o", self.directory / wrapper)
            self.assert_is_ours(self.directory / wrapper)

    def test_what_our_mpicc_built_runs_on_mpich_only_if_asked(self):
        program = self.directory / "beside_mpich"
        run(self.prefix / "bin/mpicc.sluice", HELLO, "-o", program)
        self.assert_refuses_mpich(program)
        folder = str(MPICH.parent)
        self.assertIn("2 ranks on MPICH",
                      run(*HYDRA, "-n", 2, program, LD_LIBRARY_PATH=folder, SLUICE_LIBRARY="system"))
        self.assertIn("2 ranks on MPICH", run(self.prefix / "bin/sluice", "run", "-n", 2, "--library", "system",
                                              program, LD_LIBRARY_PATH=folder))

    @open_bug("hand-linked-program-runs-on-mpich", "AssertionError not raised")
    def test_what_was_linked_by_hand_refuses_mpich(self):
        home, program = self.prefix / "lib/sluice", self.directory / "by_hand"
        run("cc", HELLO, "-o", program, f"-I{home}/include", f"-L{home}/lib", f"-Wl,-rpath,{home}/lib", "-lmpich")
        self.assert_refuses_mpich(program)

    def test_what_our_mpifort_built_refuses_mpich(self):
        (source := self.directory / "start.f90").write_text("use mpi\ncall MPI_Init(i)\ncall MPI_Finalize(i)\nend\n")
        run(self.prefix / "bin/mpifort.sluice", source, "-o", self.directory / "start")
        self.assert_refuses_mpich(self.directory / "start")

    def test_a_preloaded_mpich_is_refused_too(self):
        run(self.prefix / "bin/mpicc.sluice", HELLO, "-o", self.directory / "preloaded")
        with self.assertRaisesRegex(AssertionError, "has loaded another MPI library .MPICH"):
            run(self.directory / "preloaded", LD_PRELOAD=str(MPICH))

    def test_the_module_gives_our_compilers_and_replaces_mpich_under_any_launcher(self):
        ours, theirs = self.directory / "by_module", self.directory / "with_rpath"
        folder = Path(run("cc", "-print-file-name=libmpich.so.12").strip()).parent
        run("mpicc.mpich", HELLO, "-o", theirs, f"-Wl,--disable-new-dtags,-rpath,{folder}")
        (modulefile,) = self.prefix.glob("share/modulefiles/sluice/*")
        (site := self.directory / "modules").mkdir()
        (site / "sluice").symlink_to(modulefile)
        for modules in self.prefix / "share/modulefiles", site:
            output = run("bash", "-ec", f"source /usr/share/modules/init/bash; module use {modules}; "
                         f"module load sluice; mpicc {HELLO} -o {ours}; {' '.join(HYDRA)} -n 3 {theirs}")
            self.assertIn("3 ranks on Sluice", output)
            self.assert_is_ours(ours)

    def test_the_module_leaves_man_its_own_folders(self):
        output = run("bash", "-ec", "source /usr/share/modules/init/bash; unset MANPATH; "
                     f"module use {self.prefix}/share/modulefiles; module load sluice; echo $MANPATH")
        self.assertEqual(set(output.strip().split(":")), {f"{self.prefix.resolve()}/share/man", ""})

    def test_every_link_of_the_installed_manual_leads_to_a_file(self):
        targets = [page.parent / path for page in (self.prefix / "share/doc/sluice").rglob("*.md")
                   for path in re.findall(r"\]\(([^)#:]+)[)#]", page.read_text())]
        self.assertGreater(len(targets), 20)
        self.assertEqual([target for target in targets if not target.exists()], [])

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

    def test_the_sluice_target_builds_all_that_is_installed(self):
        """`make demo` builds no more than that."""
        home = self.prefix / "lib/sluice"
        binaries = {str(file.relative_to(home)) for file in home.rglob("*") if file.is_file()
                    and not file.is_symlink() and file.read_bytes().startswith(b"\x7fELF")}
        self.assertIn("lib/libmpich.so.12", binaries)
        built = re.findall(r" -o (\S+)", run("ninja", "-C", BUILD, "-t", "commands", "sluice"))
        self.assertEqual(binaries - set(built), set())

    def build_fortran(self, name, *settings):
        """Returns a program for each interface, as built and as installed."""
        build = self.directory / name
        run("cmake", "-G", "Ninja", "-S", HERE / "fortran_project", "-B", build, *settings)
        run("cmake", "--build", build)
        run("cmake", "--install", build, "--prefix", build)
        return [folder / interface for folder in (build, build / "bin")
                for interface in ("MPIF_H", "USE_MPI", "USE_MPI_F08")]

    def test_find_package_in_fortran(self):
        for name, hint in (("built", f"-DMPI_Fortran_COMPILER={BUILD}/bin/mpifort"),
                           ("installed", f"-DMPI_HOME={self.prefix}/lib/sluice")):
            for program in self.build_fortran(name, hint):
                with self.subTest(program):
                    self.assertEqual(run(program), "1 on Sluice\n")
                    self.assertEqual(run(*HYDRA, "-n", 2, program), "2 on Sluice\n" * 2)

    def test_fortran_that_found_another_mpi_runs_on_sluice_or_is_refused(self):
        launch = (self.prefix / "bin/sluice", "run", "-n", "2")
        mpich, open_mpi = (f"-DMPI_Fortran_COMPILER={shutil.which(f'mpifort.{name}')}"
                           for name in ("mpich", "openmpi"))
        folder = Path(run("cc", "-print-file-name=libmpich.so.12").strip()).parent
        rpath = f"-DCMAKE_EXE_LINKER_FLAGS=-Wl,--disable-new-dtags,-rpath,{folder}"
        for program in self.build_fortran("mpich", mpich) + self.build_fortran("rpath", mpich, rpath):
            self.assertEqual(run(*launch, program), "2 on Sluice\n" * 2)
        for program in self.build_fortran("open", open_mpi):
            job = subprocess.run([*launch, program], capture_output=True, text=True, timeout=300)
            self.assertEqual((job.returncode, job.stdout), (1, ""), job.stderr)
            self.assertIn("does not have Open MPI's Fortran layer", job.stderr)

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
