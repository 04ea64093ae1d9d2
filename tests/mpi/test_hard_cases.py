"""Programs and faults under which a call once crashed, hung, or gave a wrong answer."""

import os
import platform
import re
import unittest

import network
from job_test import BUILD, SANITIZED, SOURCE, JobTest
from open_bug import open_bug
from test_library import LIBRARY, run, sluice_run

PROGRAMS = BUILD / "tests/mpi"


def job(ranks, nodes, program, *arguments, **options):
    return sluice_run(ranks, "--local-nodes", str(nodes), "--bind-to", "none", "--grace", "1",
                      "--on-deadlock", "abort", PROGRAMS / program, *arguments, **options)


class LegalPrograms(JobTest):
    def halos_built_with(self, option):
        program = self.scratch / "halos"
        source = SOURCE / "tests/mpi/special/overlapped_halos.c"
        run(BUILD / "bin/mpicc", "-w", option, source, "-o", program)
        no_leak_check = dict.fromkeys(("ASAN_OPTIONS", "LSAN_OPTIONS"), "detect_leaks=0")
        job(4, 2, program, env={**os.environ, **no_leak_check})

    @unittest.skipIf(SANITIZED, "the program needs the plain library")
    def test_a_large_thread_local_array_leaves_our_threads_their_stacks(self):
        for extra in range(0, 4096, 1024):
            self.halos_built_with(f"-DTHREAD_LOCAL_BYTES={16_000_000 + extra}")

    @unittest.skipIf(SANITIZED, "the program needs the plain library")
    def test_a_sanitized_program_runs_on_the_plain_library(self):
        for kind in "address", "leak":
            self.halos_built_with(f"-fsanitize={kind}")

    def test_moving_integers_raises_no_floating_point_flag(self):
        for nodes in 1, 2:
            job(2, nodes, "demanding_programs", "float_flags")

    @unittest.skipIf(SANITIZED, "it needs 192 ranks")
    def test_ranks_in_different_rounding_modes_choose_one_algorithm(self):
        job(192, 17, "demanding_programs", "rounding_modes")

    def test_a_complex_product_stays_infinite(self):
        job(1, 1, "demanding_programs", "infinite_products")

    def test_a_send_that_was_reported_complete_is_not_cancelled(self):
        job(2, 2, "demanding_programs", "late_cancels")

    def test_a_forked_child_neither_communicates_nor_ends_its_rank(self):
        job(2, 2, "demanding_programs", "forked_child")

    def test_a_forked_child_may_tidy_up_and_its_errors_end_only_itself(self):
        job(2, 2, "demanding_programs", "tidy_child")

    def test_a_value_that_external32_cannot_hold_is_not_packed(self):
        job(1, 1, "demanding_programs", "wide_values")

    def test_file_calls_raise_no_flag_and_cut_no_value(self):
        job(2, 1, "demanding_programs", "file_of_longs", cwd=self.scratch)

    @unittest.skipIf(SANITIZED, "its two million flushes would be slow, and in order anyway")
    def test_a_local_flush_orders_a_put_before_a_later_get(self):
        job(2, 1, "demanding_programs", "local_flushes")

    def test_sends_that_are_cancelled_while_they_stream_stay_whole(self):
        job(7, 7, "cancelled_pushes", "120" if SANITIZED else "600")

    def test_every_kind_of_send_is_cancelled_or_freed_at_every_stage_on_one_machine(self):
        for pool in "16K", "128K":
            sluice_run(2, "--pool", pool, PROGRAMS / "cancels_at_each_stage")

    def test_every_kind_of_send_is_cancelled_or_freed_at_every_stage_between_machines(self):
        for pool in "16K", "128K":
            sluice_run(2, "--pool", pool, "--local-nodes", "2", PROGRAMS / "cancels_at_each_stage")


class OutOfStep(JobTest):
    def test_a_call_on_a_null_handle_shifts_no_later_data(self):
        for nodes in 1, 2:
            job(2, nodes, "out_of_step", "null_handles")

    def test_a_broadcast_is_not_taken_for_an_allreduce(self):
        self.assertIn("noticed", job(2, 2, "out_of_step", "other_function", check=False).stdout)

    def test_blocks_of_other_lengths_with_the_same_sum_are_noticed(self):
        for nodes in 1, 2:
            result = job(4, nodes, "out_of_step", "other_lengths", check=False)
            self.assertIn("noticed", result.stdout)

    def test_blocks_of_other_lengths_with_the_same_stamp_are_noticed(self):
        result = job(4, 2, "out_of_step", "lengths_with_one_stamp", check=False)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("job-fatal error: the ranks disagreed", result.stderr)

    @open_bug("mismatched-collective-returns-success", "^'noticed' not found")
    def test_blocks_of_other_lengths_with_the_same_stamp_fail_the_call_itself(self):
        result = job(4, 2, "out_of_step", "lengths_with_one_stamp", check=False)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("noticed", result.stdout)


class Faults(JobTest):
    def test_an_origin_that_is_paused_in_long_gets_holds_up_no_other(self):
        job(3, 3, "paused_ranks", "long_gets")

    def test_an_origin_that_is_paused_before_long_replies_holds_up_no_other(self):
        job(3, 3, "paused_ranks", "long_replies")

    def test_an_origin_that_is_paused_in_a_long_batch_holds_up_no_other(self):
        job(3, 3, "paused_ranks", "long_batches")

    def test_a_rank_leaves_a_closing_lane_while_its_neighbour_is_stopped_there(self):
        job(3, 2, "paused_ranks", "closing_lane")

    @unittest.skipIf(SANITIZED, "it races with the library for its descriptors")
    def test_a_socket_that_the_program_puts_under_a_number_of_ours_is_left_alone(self):
        job(2, 2, "demanding_programs", "replaced_sockets")

    @unittest.skipIf(SANITIZED, "polling a window is a data race by design")
    def test_damaged_bytes_never_show_in_a_window(self):
        network.isolate()
        network.run("nft", "-f", "-", script="""table ip damage { chain out {
            type filter hook output priority 0
            ip protocol tcp ip length > 4000 @th,16000,32 0x11111111 numgen inc mod 100 == 99 \
                counter @th,16000,8 set 0xee
        }; }""")
        job(2, 2, "polled_window")
        self.assertRegex(network.run("nft", "list", "table", "ip", "damage"), "packets [1-9]")


class Rules(JobTest):
    def test_each_class_of_error_that_is_raised_has_a_name(self):
        sources = "".join(path.read_text() for path in (SOURCE / "src/mpi").rglob("*")
                          if path.suffix in (".h", ".cpp"))
        raised = set(re.findall(r"fail\([^,;]*?(MPI_ERR_\w+)", sources))
        self.assertGreater(len(raised), 30)
        self.assertEqual(raised - set(re.findall(r'"(MPI_ERR_\w+)"', sources)), set())

    @unittest.skipIf(SANITIZED or platform.machine() != "x86_64", "it reads plain x86 code")
    def test_only_reductions_and_quantities_in_text_compute_in_floating_point(self):
        # Anywhere else it would depend on the program's rounding mode, and raise its flags.
        functions = run("objdump", "-dC", "--no-show-raw-insn", LIBRARY).stdout.split("\n\n")
        arithmetic = re.compile(r"\tv?((add|sub|mul|div|sqrt)[sp][sd]|cvt\w+) ")
        names = [text.partition("\n")[0] for text in functions if arithmetic.search(text)]
        self.assertGreater(len(names), 10)
        allowed = r"arithmetic::|::parse_(quantity|size|duration)\(|::format_duration"
        ours = [name for name in names if "sluice::" in name or "MPI_" in name]
        self.assertEqual([name for name in ours if not re.search(allowed, name)], [])
