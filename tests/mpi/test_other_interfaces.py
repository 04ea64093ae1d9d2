"""The layers for the standard ABI and for Open MPI, beyond what the C tests here show."""

import re

from job_test import BUILD, SLUICE, SOURCE
from test_library import LIBRARY, InFolder, exports, run

STANDARD, OPEN_MPI = BUILD / "lib/libmpi_abi.so.1", BUILD / "lib/libmpi.so.40"
COMPILERS = BUILD / "bin/mpicc_abi", "mpicc.openmpi"


def constants(column):
    """The name and the value of each row of the table that the interface has."""
    rows = re.findall(
        r"(?m)^(\w+) (\S+) (\S+)$", (SOURCE / "src/mpi/interface/abi_constants.txt").read_text()
    )
    return {f"MPI_{row[0]}": row[column] for row in rows if row[column] != "-"}


class OtherInterfaces(InFolder):
    def build(self, compiler, text, *options, suffix=".c"):
        source, program = self.folder / f"program{suffix}", self.folder / "program"
        source.write_text(text)
        run(compiler, source, "-o", program, *options)
        return program

    def run_job(self, program, ranks=2, **options):
        return run(
            SLUICE,
            "run",
            "-n",
            str(ranks),
            "--local-nodes",
            str(ranks),
            "--grace",
            "0",
            program,
            cwd=self.folder,
            **options,
        )

    def test_the_constants_are_those_of_open_mpis_header(self):
        compatible = "-DOMPI_OMIT_MPI1_COMPAT_DECLS=0"
        header = run(
            "mpicc.openmpi", compatible, "-E", "-dD", "-include", "mpi.h", "-xc", "/dev/null"
        ).stdout
        known = set(re.findall(r"\w+", header))
        known.remove("MPI_C_COMPLEX")  # its own variable is for older programs
        values = {
            name: re.sub("^(?=[a-z])", "&ompi_", value) for name, value in constants(2).items()
        }
        checks = [
            f'if ((long){name} != (long){values[name]}) puts("{name}");'
            for name in known & values.keys()
        ]
        self.assertGreater(len(checks), 250)
        program = self.build(
            "mpicc.openmpi",
            "#include <mpi.h>\n#include <stdio.h>\nint main(void) {\n"
            + "\n".join(checks)
            + "\nreturn sizeof(MPI_Status) != 24; }",
            compatible,
            "-w",
        )
        self.assertEqual(run(program).stdout, "")

    def test_the_handles_are_as_large_as_open_mpis(self):
        def sizes(library):
            return dict(
                map(
                    reversed,
                    re.findall(
                        r"(?m)^\w+ (\w+) [BD] (ompi_\w+)$", run("nm", "-DS", library).stdout
                    ),
                )
            )

        ours, theirs = (
            sizes(OPEN_MPI),
            sizes(run("cc", "-print-file-name=libmpi.so.40").stdout.strip()),
        )
        both = ours.keys() & theirs.keys()
        self.assertGreater(len(both), 100)
        self.assertEqual([name for name in both if ours[name] != theirs[name]], [])

    def test_no_call_falls_through_to_the_native_library(self):
        declared = re.findall(
            r" (P?MPIX?_\w+)\(", (BUILD / "include/sluice_mpi/functions.h").read_text()
        )
        self.assertLessEqual(set(declared), exports(LIBRARY))
        for layer in STANDARD, OPEN_MPI:
            self.assertEqual(set(declared) - exports(layer), set())
            imports = re.findall(r"U (P?MPIX?_\w+)", run("nm", "-Du", layer).stdout)
            self.assertEqual([name for name in imports if not name.isupper()], [])

    def test_the_header_suits_old_and_new_languages(self):
        for language, standard in ("c", "c89"), ("c", "c17"), ("c++", "c++98"), ("c++", "c++20"):
            run(
                "cc",
                f"-x{language}",
                f"-std={standard}",
                "-pedantic",
                "-Wall",
                "-Wextra",
                "-Werror",
                "-fsyntax-only",
                BUILD / "include/mpi_abi.h",
            )

    def test_arguments_that_mean_other_things_here(self):
        source = SOURCE / "tests/mpi/other_interfaces/translated_arguments.c"
        for compiler in COMPILERS:
            with self.subTest(compiler):
                self.run_job(
                    self.build(compiler, source.read_text(), f"-I{SOURCE}/tests/mpi"), ranks=4
                )

    def test_every_datatype_is_padded_to_its_alignment(self):
        text = """#include <mpi.h>
            #include <stdio.h>
            int main(void) {
              MPI_Datatype types[4];
              MPI_Aint places[] = {0, 12}, lower, extent;
              int ones[] = {1, 1};
              MPI_Init(NULL, NULL);
              MPI_Type_create_hvector(2, 1, 12, MPI_DOUBLE, &types[0]);
              MPI_Type_create_hindexed(2, ones, places, MPI_DOUBLE, &types[1]);
              MPI_Type_create_hindexed_block(2, 1, places, MPI_DOUBLE, &types[2]);
              MPI_Type_create_resized(types[0], 0, 20, &types[3]);
              for (int at = 0; at < 4; ++at) {
                MPI_Type_get_extent(types[at], &lower, &extent);
                printf("%ld\\n", (long)extent);
              }
              return MPI_Finalize();
            }"""
        for compiler in COMPILERS:
            job = self.run_job(self.build(compiler, text), ranks=1)
            self.assertEqual(job.stdout.split(), ["24", "24", "24", "20"], compiler)

    def test_checkpoints_pass_the_layer_by(self):
        text = """#include <mpi.h>
            #include <stdio.h>
            #include <sluice_checkpoint.h>
            int main(void) {
              const char* folder;
              MPI_Init(NULL, NULL);
              if (sluice_checkpoint_restore(&folder) || folder) return 1;
              if (sluice_checkpoint_begin(&folder) || sluice_checkpoint_commit()) return 1;
              puts("committed");
              return MPI_Finalize();
            }"""
        for compiler, layer in zip(COMPILERS, (STANDARD, OPEN_MPI), strict=True):
            library = BUILD / "lib/libsluice-checkpoint.so"
            program = self.build(compiler, text, f"-idirafter{BUILD}/include", layer, library)
            self.assertEqual(self.run_job(program).stdout.split(), ["committed"] * 2)

    def test_open_mpis_cxx_bindings_work_or_say_why_not(self):
        text = """#include <mpi.h>
            #include <cstdio>
            void add(const void*, void*, int, const MPI::Datatype&) {}
            int main() {
              MPI::Init();
              int one = 1, sum = 0;
              MPI::COMM_WORLD.Dup().Allreduce(&one, &sum, 1, MPI::INT, MPI::SUM);
              std::printf("%d\\n", sum);
              std::fflush(stdout);
              MPI::COMM_WORLD.Barrier();
              MPI::Op().Init(add, true);
              MPI::Finalize();
            }"""
        job = self.run_job(self.build("mpicxx.openmpi", text, "-w", suffix=".cpp"), check=False)
        self.assertEqual((job.returncode, job.stdout.split()), (1, ["2", "2"]), job.stderr)
        self.assertIn("cannot use the C++ bindings' MPI::Op::Init", job.stderr)
