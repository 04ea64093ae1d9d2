"""The library as a whole: its binary interface, its wrappers, its list, and how jobs end."""

import itertools
import os
import re
import shutil
import subprocess
import unittest

from job_test import BUILD, HYDRA, SANITIZED, SLUICE, SOURCE, scratch_folder
from open_bug import open_bug

HEADERS = SOURCE / "include/sluice_mpi"
DECLARATIONS = BUILD / "include/sluice_mpi/functions.h"
LIBRARY = BUILD / "lib/libmpich.so.12"


def run(*command, check=True, **options):
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, **options)
    if check and result.returncode != 0:
        raise AssertionError(f"{command} gave {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def sluice_run(ranks, *command, **options):
    return run(SLUICE, "run", "-n", str(ranks), *command, **options)


def exports(library):
    lines = run("nm", "-D", "--defined-only", library).stdout.splitlines()
    return {line.split()[-1] for line in lines}


class InFolder(unittest.TestCase):
    def setUp(self):
        self.folder = scratch_folder(self.addCleanup)


class Interface(InFolder):
    def test_constants_and_layouts_are_mpichs(self):
        names = re.findall(r"^#define (MPI_\w+)", (HEADERS / "constants.h").read_text(), re.M)
        self.assertGreater(len(names), 250)
        values = [name for name in names if not name.endswith("DUP_FN")]
        values += [f"sizeof(MPI_{kind})" for kind in "Status Aint Count Offset Fint Comm".split()]
        values += [f"offsetof(MPI_Status, MPI_{field})" for field in ("SOURCE", "TAG", "ERROR")]
        program = "#include <mpi.h>\n#include <stddef.h>\n#include <stdio.h>\nint main(void) {\n"
        program += "".join(f'printf("{value} %ld\\n", (long)({value}));\n' for value in values) + "}"

        def output_with(*compiler):
            run(*compiler, "-xc", "-", "-o", self.folder / "values", input=program)
            return run(self.folder / "values").stdout.splitlines()

        self.assertEqual(output_with("cc", f"-I{BUILD}/include"), output_with("mpicc.mpich"))

    def test_prototypes_agree_with_mpichs(self):
        # A compiler refuses to see a function declared again with other types.
        declarations = re.findall(r"^(\w+) (MPI_\w+)(\(.*;)", DECLARATIONS.read_text(), re.M)
        self.assertGreater(len(declarations), 600)
        program = "#include <mpi.h>\n" + "".join("{} ({}){}\n".format(*parts) for parts in declarations)
        run("mpicc.mpich", "-fsyntax-only", "-xc", "-", input=program)

    def test_exports_are_mpichs_and_no_others(self):
        mpich = run("cc", "-print-file-name=libmpich.so.12").stdout.strip()
        ours = exports(LIBRARY)
        self.assertEqual({name for name in exports(mpich) if re.match("P?MPI_", name)} - ours, set())
        declared = set(re.findall(r" PMPI_(\w+)", DECLARATIONS.read_text()))
        self.assertEqual({name[5:] for name in ours if name.startswith("PMPI_")}, declared)
        self.assertEqual({name for name in ours if not re.match("[PQ]?MPI[IRX]?_", name)}, set())

    def test_mpichs_fortran_and_cxx_layers_find_all_that_they_import(self):
        for layer in "libmpichfort.so.12", "libmpichcxx.so.12":
            path = run("cc", f"-print-file-name={layer}").stdout.strip()
            imports = set(re.findall(r"\bP?MPI\w+", run("nm", "-D", "-u", path).stdout))
            self.assertGreater(len(imports), 100)
            self.assertEqual(imports - exports(LIBRARY), set())

    def test_the_library_has_both_names_and_needs_no_cryptography(self):
        dynamic = run("readelf", "-d", BUILD / "lib/libmpi.so.12").stdout
        self.assertIn("soname: [libmpich.so.12]", dynamic)
        self.assertNotRegex(dynamic, "sodium|crypto|libfmt")

    def test_the_header_suits_old_and_new_languages(self):
        for language, standard in ("c", "c89"), ("c", "c17"), ("c++", "c++98"), ("c++", "c++20"):
            run("cc", f"-x{language}", f"-std={standard}", "-pedantic", "-Wall", "-Wextra",
                "-Werror", "-fsyntax-only", BUILD / "include/mpi.h")

    def test_the_document_lists_what_is_refused(self):
        table = run("python3", "-B", SOURCE / "src/mpi/interface/c_interface.py", "document").stdout
        self.assertTrue(f"\n\n{table}\n" in (SOURCE / "docs/mpi.md").read_text(), f"it needs:\n{table}")

    def test_refused_functions_fail_by_name(self):
        sluice_run(1, BUILD / "tests/mpi/unsupported")

    def test_datatypes_and_grids_come_out_as_with_mpich(self):
        program = self.folder / "describe"
        run("mpicc.mpich", SOURCE / "tests/mpi/special/describe.c", "-o", program)
        expected = run(program).stdout.splitlines()
        # It never frees its datatypes.
        environment = {**os.environ, "ASAN_OPTIONS": "detect_leaks=0"}
        actual = sluice_run(1, BUILD / "tests/mpi/describe", env=environment).stdout.splitlines()
        self.assertEqual(len(actual), len(expected))
        self.assertEqual([pair for pair in zip(actual, expected) if pair[0] != pair[1]][:10], [])


class Wrappers(InFolder):
    def setUp(self):
        super().setUp()
        self.prefix = self.folder / "moved here"
        for part in "include", "lib":
            shutil.copytree(BUILD / part, self.prefix / part, symlinks=True)
        (self.prefix / "bin").mkdir()
        for wrapper in "mpicc", "mpicxx":
            shutil.copy(BUILD / "bin" / wrapper, self.prefix / "bin")

    def test_they_build_programs_after_a_move(self):
        (self.folder / "link").symlink_to(self.prefix / "bin/mpicxx")
        for wrapper, source in (self.prefix / "bin/mpicc", "a b.c"), (self.folder / "link", "a.cpp"):
            (self.folder / source).write_text(
                "#include <mpi.h>\nint main(void) { return MPI_Wtick() > 0 ? SLUICE_MPI_H - 1 : 1; }")
            self.assertEqual(run(wrapper, "-c", source, "-o", "a.o", cwd=self.folder).stderr, "")
            run(wrapper, "a.o", cwd=self.folder)
            self.assertIn(f"{self.prefix}/lib/libmpich.so.12", run("ldd", self.folder / "a.out").stdout)
            run(self.folder / "a.out")

    def test_a_static_link_does_not_take_the_systems_mpich(self):
        (self.folder / "a.c").write_text("#include <mpi.h>\nint main(void) { return MPI_Init(0, 0); }")
        for options in ["-static"], ["-Wl,-Bstatic", "-lmpich", "-Wl,-Bdynamic"]:
            linked = run(self.prefix / "bin/mpicc", "a.c", *options, cwd=self.folder, check=False)
            self.assertNotEqual(linked.returncode, 0)
            self.assertIn("Sluice has no static library", linked.stderr)

    def test_they_show_their_command(self):
        mpicc = BUILD / "bin/mpicc"
        self.assertRegex(run(mpicc, "-show", "-cc=clang", "a.c").stdout, r"^clang -I.* a.c .*-lmpich -lsluice-check$")
        self.assertNotIn("-lmpich", run(mpicc, "-compile-info").stdout)
        run(mpicc, "-v")

    def test_they_answer_the_queries_of_mpich_and_of_open_mpi(self):
        linking = f"-L{BUILD}/lib -Wl,-rpath,{BUILD}/lib -lmpich -lsluice-check"
        answers = {"-show-compile-info": f"-I{BUILD}/include", "-show-link-info": linking}
        for part, answer in (("", f"cc -I{BUILD}/include {linking}"), (":compile", f"-I{BUILD}/include"),
                             (":link", linking), (":command", "cc"), (":incdirs", f"{BUILD}/include"),
                             (":libdirs", f"{BUILD}/lib"), (":libs", "mpich sluice-check")):
            answers[f"-showme{part}"] = answers[f"--showme{part}"] = answer
        self.assertEqual({query: run(BUILD / "bin/mpicc", query).stdout.strip() for query in answers}, answers)
        self.assertRegex(run(BUILD / "bin/mpicc", "--showme:version").stdout, r"^mpicc: Sluice \d")
        self.assertIn("unknown query", run(BUILD / "bin/mpicc", "--showme:other", check=False).stderr)

    def test_cmake_finds_the_library_through_them(self):
        (self.folder / "CMakeLists.txt").write_text(
            "cmake_minimum_required(VERSION 3.22)\nproject(User C)\nfind_package(MPI REQUIRED)\n")
        found = run("cmake", "-S.", "-Bb", f"-DMPI_C_COMPILER={BUILD}/bin/mpicc", cwd=self.folder)
        self.assertIn(f"{BUILD}/lib/libmpich.so", found.stdout)


class Files(InFolder):
    PROGRAM = BUILD / "tests/mpi/file_limits"

    @unittest.skipIf(SANITIZED, "it would take minutes")
    def test_a_count_may_exceed_an_int(self):
        sluice_run(4, "--local-nodes", "2", self.PROGRAM, "large-count", self.folder / "file")

    def test_ranges_may_add_up_to_more_than_64_bits_hold(self):
        sluice_run(8, self.PROGRAM, "far-apart", self.folder / "file")

    def test_a_crash_fails_a_collective_write_and_nothing_is_written(self):
        for case in "crash", "crash-nonblocking":
            result = sluice_run(4, "--local-nodes", "2", self.PROGRAM, case, self.folder / case,
                                check=False)
            self.assertEqual(result.stdout.count("the write failed"), 3, result.stderr)

    def test_after_a_crash_synced_data_stays_and_local_calls_and_writes_work(self):
        result = sluice_run(4, "--local-nodes", "2", BUILD / "tests/mpi/after_a_crash",
                            self.folder / "file", check=False)
        self.assertEqual((self.folder / "file").read_text(), "abcdABC", result.stderr)

    def test_a_crash_reaches_the_error_handlers_of_the_requests_waited_for(self):
        result = sluice_run(4, self.PROGRAM, "crash-with-handlers", self.folder / "file",
                            check=False)
        for owner in "file", "world":
            self.assertEqual(result.stdout.count(f"the {owner}'s handler heard"), 3, result.stdout)

    @unittest.skipIf(SANITIZED, "a sanitizer's own memory would be counted")
    def test_open_files_do_not_each_keep_the_buffers_of_a_collective_call(self):
        result = sluice_run(4, self.PROGRAM, "many-files", self.folder / "file")
        self.assertLess(max(map(int, result.stdout.split())), 100, "MiB more at the peak")


class CollectiveLeftovers(unittest.TestCase):
    def test_a_persistent_collective_that_failed_goes_on_failing(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "persistent")

    def test_a_rank_that_skips_a_refused_call_does_not_get_its_data_later(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "skipped")

    def test_nor_does_it_get_an_empty_block_of_that_call(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "skipped-empty")

    def test_two_refused_attempts_count_as_one_call(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "refused-twice")

    def test_a_constructor_ends_the_attempts_at_a_refused_call(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "constructor-between")

    def test_a_refused_call_that_no_other_rank_made_shifts_no_data(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "extra")

    def test_a_skipped_split_is_not_paired_with_the_next(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "skipped-split")

    def test_a_skipped_constructor_is_not_paired_with_another(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "skipped-create")

    def test_ranks_that_skip_different_numbers_of_calls_get_no_wrong_data(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "skipped-unequally")

    def test_a_second_refused_constructor_does_not_hide_the_first(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "skipped-two-constructors")

    def test_a_rank_that_skips_a_refused_start_does_not_get_its_data_in_the_next_run(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "skipped-start")

    def test_a_large_collective_fails_on_all_ranks_after_one_was_refused_a_start(self):
        for ranks, nodes in (2, "1"), (7, "3"):
            sluice_run(ranks, "--local-nodes", nodes, "--on-deadlock", "abort",
                       BUILD / "tests/mpi/collective_leftovers", "skipped-large-start")

    def test_ranks_whose_starts_are_refused_alike_go_on(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "all-starts-refused")

    def test_a_rank_does_not_get_the_data_of_another_root(self):
        result = sluice_run(4, "--local-nodes", "2", BUILD / "tests/mpi/collective_leftovers",
                            "skipped-root", check=False)
        # Only MPI_Finalize says this, which all ranks reach only if their checks have held.
        self.assertIn("job-fatal error: the ranks disagreed about the root", result.stderr)
        self.assertEqual(result.returncode, 1)

    def test_ranks_that_are_refused_alike_go_on(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "all-refused")

    def test_ranks_may_call_different_forms_of_one_function(self):
        sluice_run(2, BUILD / "tests/mpi/collective_leftovers", "mixed-forms")


class UnequalLengths(unittest.TestCase):
    """In each case some message has the size that its receiver expects, and other contents."""

    def assert_none_is_wrong(self, nodes, call, root, *lengths):
        """A rank may also wait for ever, which the job's deadlock notice then ends."""
        result = sluice_run(len(lengths), "--local-nodes", str(nodes), "--on-deadlock", "abort",
                            BUILD / "tests/mpi/unequal_lengths", call, str(root), *map(str, lengths),
                            check=False)
        self.assertNotIn("wrong", result.stdout)
        self.assertIn("error", result.stdout, result.stderr)

    def test_allreduce(self):
        self.assert_none_is_wrong(2, "allreduce", 0, 2342, 2342, 4684, 4684)

    def test_gather(self):
        self.assert_none_is_wrong(2, "gather", 3, 512, 512, 256, 256)

    def test_scatter(self):
        self.assert_none_is_wrong(2, "scatter", 1, 512, 512, 256, 256)

    def test_allgather(self):
        self.assert_none_is_wrong(2, "allgather", 0, 384, 384, 1536, 384)

    def test_broadcast(self):
        self.assert_none_is_wrong(2, "bcast", 3, 131072, 131072, 131072, 262144)

    def test_broadcast_of_lengths_with_one_stamp(self):
        self.assert_none_is_wrong(2, "bcast", 3, 131072, 131072, 131072, 131072 + 16_777_213)


class CollectivesWithoutMemory(unittest.TestCase):
    """The program replaces malloc, which a sanitizer would not allow."""

    def run_case(self, *case, **options):
        return sluice_run(4, BUILD / "tests/mpi/collectives_without_memory", *case, **options)

    def test_long_ones_run_in_the_reserve(self):
        self.run_case("long")

    def test_none_is_refused_for_a_full_heap(self):
        self.run_case("full-heap")

    def test_one_starts_again_after_any_single_allocation_has_failed(self):
        self.run_case("started-again")

    def test_the_default_handler_needs_no_memory(self):
        result = self.run_case("fatal", check=False)
        self.assertEqual(result.returncode, 1, result.stderr)
        self.assertIn("MPI_ERR_NO_MEM", result.stderr)

    def test_a_blocking_one_that_was_refused_can_be_repeated(self):
        self.run_case("blocking")

    def test_a_rank_that_does_not_repeat_one_does_not_get_its_data_later(self):
        self.run_case("skipped")

    def test_a_constructor_that_is_not_repeated_is_not_paired_with_the_next(self):
        self.run_case("skipped-constructor")

    def test_a_nonblocking_one_that_was_refused_can_be_repeated(self):
        self.run_case("repeated")

    def test_a_persistent_one_that_was_refused_can_be_made_again(self):
        self.run_case("repeated-persistent")

    def check_that_all_are_told(self, case, **options):
        result = self.run_case(case, check=False, **options)
        self.assertEqual(result.returncode, 1, result.stderr)
        self.assertEqual(result.stdout.count("was told"), 4, result.stderr)
        self.assertIn("rank 1 ran out of memory in the middle of a collective", result.stderr)

    def test_beyond_the_reserve_every_rank_is_told(self):
        self.check_that_all_are_told("beyond")

    def test_beyond_the_reserve_in_a_request_every_rank_is_told(self):
        self.check_that_all_are_told("beyond-nonblocking")

    def test_a_collective_write_fails_on_all_ranks_or_on_none(self):
        for case in ("write", "iwrite", "iwrite-lasting"):
            with self.subTest(case):
                self.run_case(case, cwd=scratch_folder(self.addCleanup))

    def test_in_the_middle_of_a_two_phase_write_every_rank_is_told(self):
        self.check_that_all_are_told("two-phase", cwd=scratch_folder(self.addCleanup))

    def fail_each_allocation_of(self, call):
        folder = scratch_folder(self.addCleanup)
        for rank in (0, 1):
            for allowed in itertools.count():
                result = self.run_case(call, str(rank), str(allowed), check=False, cwd=folder)
                if "ran out of memory for its messages" in result.stderr:
                    continue  # a message took that allocation, which ends the job at once
                told = result.stdout.count("was told")
                self.assertIn((result.returncode, told), [(0, 0), (1, 4)], (allowed, result.stderr))
                if "needs no more" in result.stdout:
                    break

    def test_an_open_leaves_no_rank_waiting(self):
        self.fail_each_allocation_of("open")

    def test_a_new_window_leaves_no_rank_waiting(self):
        self.fail_each_allocation_of("window")

    def test_the_first_file_call_returns_an_error(self):
        for case in ("first-delete", "first-sync"):
            with self.subTest(case):
                self.run_case(case, cwd=scratch_folder(self.addCleanup))

    def test_new_hints_leave_no_rank_waiting(self):
        self.fail_each_allocation_of("set_info")

    def test_atomic_mode_is_set_on_all_ranks_or_on_none(self):
        self.fail_each_allocation_of("set_atomicity")

    def test_atomic_mode_leaves_the_ranks_in_step_if_the_heap_stays_full(self):
        self.fail_each_allocation_of("set_atomicity-lasting")

    def test_a_refused_accumulate_has_added_nothing(self):
        self.run_case("accumulate")

    def test_a_rank_that_cannot_word_anothers_failure_stays_in_step(self):
        self.run_case("hears", cwd=scratch_folder(self.addCleanup))

    def check_that_none_crashes(self, case, allocations):
        """Ranks use lanes only if each has a core."""
        folder = scratch_folder(self.addCleanup)
        for allowed in allocations:
            result = sluice_run(2, "--local-nodes", "2",
                                BUILD / "tests/mpi/collectives_without_memory", case,
                                str(allowed), check=False, cwd=folder)
            self.assertNotIn("was killed by", result.stderr, allowed)
            if result.returncode != 0:
                self.assertIn("out of memory", result.stderr, allowed)

    def test_a_rank_that_starts_its_cryptography_does_not_crash(self):
        self.check_that_none_crashes("lanes", range(0, 150, 3))

    def test_nor_does_one_whose_program_has_loaded_openssl(self):
        self.check_that_none_crashes("lanes-with-openssl", range(0, 150, 6))

    def test_nor_does_one_whose_c_library_finds_no_memory(self):
        self.check_that_none_crashes("lanes-with-openssl-calloc", range(4))
        self.check_that_none_crashes("lanes-calloc", range(8))


class ProgramsOpenSsl(InFolder):
    @open_bug("programs-openssl-started-too-early", "gave 1:")
    def test_it_takes_an_allocator_after_init_without_intels_library(self):
        """The program clears the AES bit in our library's note of the processor, if it has one."""
        symbols = re.findall(r"^(\w+) . (\w+)$", run("nm", LIBRARY).stdout, re.M)
        places = {name: int(place, 16) for place, name in symbols}
        note = places["__cpu_model"] - places["PMPI_Init"] if "__cpu_model" in places else 0
        program = f"""
            #include <mpi.h>
            #include <openssl/crypto.h>
            int main(void) {{
              if ({note}) ((unsigned*)((char*)PMPI_Init + {note}))[3] &= ~(1u << 18);
              MPI_Init(0, 0);
              const int is_taken = CRYPTO_set_mem_functions(0, 0, 0);
              MPI_Finalize();
              return !is_taken;
            }}
        """
        run(BUILD / "bin/mpicc", "-fPIC", "-xc", "-", "-lcrypto", "-o", self.folder / "late",
            input=program)
        sluice_run(2, "--local-nodes", "2", self.folder / "late")

    @open_bug("openssl-crashes-without-memory", "killed by SIGSEGV")
    def test_it_does_not_crash_in_init_if_an_allocation_fails(self):
        """Intel's library is put out of use as above."""
        places = {name: int(place, 16) for place, name in
                  re.findall(r"^(\w+) . (\w+)$", run("nm", LIBRARY).stdout, re.M)}
        note = places["__cpu_model"] - places["PMPI_Init"] if "__cpu_model" in places else 0
        program = f"""
            #include <mpi.h>
            #include <openssl/crypto.h>
            #include <stdlib.h>
            static int allowed;
            static void* allocate(size_t bytes, const char* file, int line) {{
              return allowed-- == 0 ? NULL : malloc(bytes);
            }}
            int main(int argc, char** argv) {{
              if ({note}) ((unsigned*)((char*)PMPI_Init + {note}))[3] &= ~(1u << 18);
              allowed = atoi(argv[1]);
              CRYPTO_set_mem_functions(allocate, 0, 0);
              MPI_Init(0, 0);
              return MPI_Finalize();
            }}
        """
        run(BUILD / "bin/mpicc", "-fPIC", "-xc", "-", "-lcrypto", "-o", self.folder / "short",
            input=program)
        for allowed in range(0, 60, 3):
            result = sluice_run(2, "--local-nodes", "2", self.folder / "short", str(allowed),
                                check=False, cwd=self.folder)
            self.assertNotIn("SIGSEGV", result.stderr, allowed)


class ProgramsAllocator(InFolder):
    def assert_is_never_called(self, program):
        result = sluice_run(2, "--local-nodes", "2", "--pool", "16K", program, self.folder / "file")
        self.assertEqual(result.stdout, "0 calls\n" * 2)

    def test_its_operator_new_is_never_called(self):
        self.assert_is_never_called(BUILD / "tests/mpi/own_operator_new")

    def test_nor_if_it_was_built_against_mpich(self):
        run("mpicxx.mpich", "-std=c++17", SOURCE / "tests/mpi/special/own_operator_new.cpp",
            "-o", self.folder / "program")
        self.assert_is_never_called(self.folder / "program")

    def link_with_llvms_cxx_library(self, *sources, parts=("libc++", "libc++abi"), **options):
        """That library then handles our exceptions too, and compares their types in its own way."""
        if "/" not in run("c++", "-print-file-name=libc++.so.1").stdout:
            self.skipTest("libc++ is not installed")
        run(BUILD / "bin/mpicxx", "-std=c++17", *sources, "-Wl,--no-as-needed",
            *(f"-l:{part}.so.1" for part in parts), "-o", self.folder / "program", **options)
        return self.folder / "program"

    def test_a_program_that_uses_llvms_cxx_library_gets_its_errors(self):
        source = SOURCE / "tests/mpi/special/own_operator_new.cpp"
        self.assert_is_never_called(self.link_with_llvms_cxx_library(source))

    def test_its_handlers_exceptions_are_freed_with_llvms_cxx_library(self):
        program = """
            #include <mpi.h>
            #include <exception>
            int alive = 0;
            struct Counted : std::exception { Counted() { ++alive; } ~Counted() { --alive; } };
            void on_error(MPI_Comm*, int*, ...) { throw Counted(); }
            int main() {
              MPI_Init(0, 0);
              MPI_Errhandler handler;
              MPI_Comm_create_errhandler(on_error, &handler);
              MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
              for (int round = 0; round < 10; ++round) {
                try { MPI_Send(0, -1, MPI_INT, 0, 0, MPI_COMM_WORLD); } catch (const Counted&) {}
              }
              MPI_Finalize();
              return alive - (alive > 0);
            }
        """
        sluice_run(1, self.link_with_llvms_cxx_library("-xc++", "-", input=program))

    def test_its_handler_may_throw_if_only_a_part_of_llvms_cxx_library_comes_before_gccs(self):
        """std::current_exception() then finds nothing."""
        program = """
            #include <mpi.h>
            #include <exception>
            struct Own : std::exception {};
            void on_error(MPI_Comm*, int*, ...) { throw Own(); }
            void misuse(void*, void*, int*, MPI_Datatype*) { MPI_Send(0, -1, MPI_INT, 0, 0, MPI_COMM_SELF); }
            int main() {
              MPI_Init(0, 0);
              MPI_Errhandler handler;
              MPI_Comm_create_errhandler(on_error, &handler);
              MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
              MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
              MPI_Op failing;
              MPI_Op_create(misuse, 1, &failing);
              int missing = 6, numbers[2] = {};
              for (int round = 0; round < 2; ++round) {
                try { misuse(0, 0, 0, 0); } catch (const Own&) { --missing; }
                try { MPI_Reduce_local(numbers, numbers + 1, 1, MPI_INT, failing); } catch (const Own&) { --missing; }
                missing -= MPI_Send(0, -1, MPI_INT, 0, 0, MPI_COMM_WORLD) != MPI_SUCCESS;
              }
              MPI_Finalize();
              return missing;
            }
        """
        for part in "libc++", "libc++abi":
            with self.subTest(part):
                sluice_run(1, self.link_with_llvms_cxx_library("-xc++", "-", parts=[part], input=program))

    def test_the_libraries_share_only_the_handling_of_exceptions(self):
        for library in LIBRARY, BUILD / "lib/libmpichfort.so.12":
            imports = re.findall(r"U (.*)@(?:GLIBCXX|CXXABI)", run("nm", "-DCu", library).stdout)
            self.assertIn("__cxa_throw", imports)
            self.assertIn("vtable for __cxxabiv1::__si_class_type_info", imports)
            handling = r"__cxa|__gxx|exception|unwind|terminate|type_info|__dynamic_cast|std::bad_"
            others = [name for name in imports if not re.search(handling, name)]
            self.assertEqual(others, [])
            self.assertEqual({name for name in exports(library) if re.match("_Z|__cxa|__dyn", name)}, set())

    def test_its_malloc_is_called_only_on_its_own_thread(self):
        self.assert_is_never_called(BUILD / "tests/mpi/own_malloc")


class Plugins(InFolder):
    """Their constructors run under the lock of the dynamic loader."""

    def load_one(self, case, *wrapper):
        plugin = "void while_loading(void); __attribute__((constructor)) static void f(void) { while_loading(); }"
        run("cc", "-shared", "-fPIC", "-xc", "-", "-o", self.folder / "plugin.so", input=plugin)
        sluice_run(2, "--local-nodes", "2", *wrapper, BUILD / "tests/mpi/loads_a_plugin", case,
                   self.folder / "plugin.so")

    def test_messages_move_while_a_constructor_computes(self):
        self.load_one("overlap")

    def test_so_they_do_without_openssl(self):
        self.load_one("overlap", "prlimit", f"--as={2 ** 32}")

    def test_another_thread_communicates_while_a_constructor_waits_for_it(self):
        self.load_one("threads")

    def test_so_it_does_if_no_other_may_call_mpi(self):
        self.load_one("funneled")

    def test_a_constructor_may_wait_for_the_thread_that_starts_mpi(self):
        self.start_mpi_beside_a_constructor(100, BUILD / "bin/sluice", "run")
        self.start_mpi_beside_a_constructor(100, *HYDRA)

    @open_bug("init-hangs-beside-a-constructor", "gave 142:")
    def test_with_libfabric_a_constructor_may_wait_for_the_thread_that_starts_mpi(self):
        self.start_mpi_beside_a_constructor(5, BUILD / "bin/sluice", "run", "--bulk", "libfabric:tcp")

    def start_mpi_beside_a_constructor(self, seconds, *launcher):
        plugin = """
            #include <mpi.h>
            #include <pthread.h>
            static void* use_mpi(void* unused) { MPI_Init(0, 0); MPI_Finalize(); return unused; }
            __attribute__((constructor)) static void while_loading(void) {
              pthread_t thread;
              pthread_create(&thread, 0, use_mpi, 0);
              pthread_join(thread, 0);
            }
        """
        program = """
            #include <dlfcn.h>
            #include <unistd.h>
            int main(int argc, char** argv) { alarm(SECONDS); return !dlopen(argv[1], RTLD_NOW); }
        """
        mpicc = BUILD / "bin/mpicc"
        run(mpicc, "-shared", "-fPIC", "-xc", "-", "-o", self.folder / "plugin.so", input=plugin)
        run(mpicc, f"-DSECONDS={seconds}", "-xc", "-", "-o", self.folder / "program", input=program)
        run(*launcher, "-n", "1", self.folder / "program", self.folder / "plugin.so")


class Endings(unittest.TestCase):
    def end(self, how, *options):
        program = BUILD / "tests/mpi/endings"
        result = sluice_run(4, "--local-nodes", "2", *options, program, how, check=False)
        self.assertNotEqual(result.returncode, 0)
        self.assertNotIn("went on", result.stdout)
        return result

    def test_a_bad_argument_gives_one_line_and_the_others_leave_quietly(self):
        result = self.end("bad-rank")
        self.assertEqual(result.stdout.count("left in the buffer"), 4)
        self.assertEqual(result.stderr.count("MPI_Send: rank 99 is not in a communicator of size 4"), 1)
        self.assertLessEqual(len(result.stderr.splitlines()), 2, result.stderr)

    def test_abort_gives_its_code(self):
        result = self.end("abort")
        self.assertEqual(result.returncode, 42)
        self.assertEqual(result.stderr.count("rank 1 "), 1, result.stderr)

    def test_abort_does_not_wait_for_a_thread_that_holds_a_stream(self):
        self.assertEqual(self.end("abort-reading", "--grace", "1").returncode, 42)

    def test_a_call_before_init_is_named(self):
        self.assertIn("MPI_Comm_rank: called before MPI_Init", self.end("early").stderr)

    def test_every_call_fails_after_a_crash(self):
        result = self.end("returned")
        self.assertEqual(result.stdout.count("every call failed"), 3, result.stderr)
        self.assertRegex(result.stderr, r"\Asluice: job-fatal error: rank 0 [^\n]*SIGKILL[^\n]*\n\Z")
