"""Open bugs whose reproductions need root, a rig of their own and up to minutes each.

`make test-open-bugs` runs them. Each folder's `run` exits with 0 if Sluice is right, 1 if the bug
shows, and 2 if it could not be set up. A bug that is fixed gets a test elsewhere, and leaves here.
"""

import os
import subprocess
import unittest
from pathlib import Path

from job_test import SOURCE
from open_bug import open_bug

SHOWS = "the bug shows"


class OpenBugs(unittest.TestCase):
    def reproduce(self):
        name = self._testMethodName.removeprefix("test_").replace("_", "-")
        run = subprocess.run(
            ["timeout", "-k", "10", "600", Path(__file__).parent / name / "run"],
            cwd=SOURCE,
            env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "SLUICE_OUTPUT_IS_LOG": "1"},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
        )
        if run.returncode not in (0, 1):
            self.skipTest(f"it could not be set up: {run.stdout[-300:]}")
        self.assertEqual(run.returncode, 0, f"{SHOWS}: {run.stdout[-1000:]}")

    @open_bug("dead-path-to-the-first-host-ends-the-job", SHOWS)
    def test_dead_path_to_the_first_host_ends_the_job(self):
        self.reproduce()

    @open_bug("two-short-faults-end-a-young-job", SHOWS)
    def test_two_short_faults_end_a_young_job(self):
        self.reproduce()

    @open_bug("upgraded-spare-ends-the-job", SHOWS)
    def test_upgraded_spare_ends_the_job(self):
        self.reproduce()

    @open_bug("replaced-host-never-returns", SHOWS)
    def test_replaced_host_never_returns(self):
        self.reproduce()

    @open_bug("machine-back-at-a-new-address-is-not-found", SHOWS)
    def test_machine_back_at_a_new_address_is_not_found(self):
        self.reproduce()

    @open_bug("machine-0-back-at-a-new-address-spoils-the-report", SHOWS)
    def test_machine_0_back_at_a_new_address_spoils_the_report(self):
        self.reproduce()

    @open_bug("full-output-folder-counts-as-a-lost-machine", SHOWS)
    def test_full_output_folder_counts_as_a_lost_machine(self):
        self.reproduce()

    @open_bug("borrowed-output-pipe-holds-up-the-job", SHOWS)
    def test_borrowed_output_pipe_holds_up_the_job(self):
        self.reproduce()

    @open_bug("hidden-partition-hangs-the-next-run", SHOWS)
    def test_hidden_partition_hangs_the_next_run(self):
        self.reproduce()

    @open_bug("job-wide-gpus-refuse-a-smaller-step", SHOWS)
    def test_job_wide_gpus_refuse_a_smaller_step(self):
        self.reproduce()

    @open_bug("suspension-replaces-a-sound-node", SHOWS)
    def test_suspension_replaces_a_sound_node(self):
        self.reproduce()

    @open_bug("dead-card-blames-a-sound-machine", SHOWS)
    def test_dead_card_blames_a_sound_machine(self):
        self.reproduce()

    @open_bug("damaged-turn-mark-ends-the-job", SHOWS)
    def test_damaged_turn_mark_ends_the_job(self):
        self.reproduce()

    @open_bug("fronts-dead-card-ends-the-job", SHOWS)
    def test_fronts_dead_card_ends_the_job(self):
        self.reproduce()

    @open_bug("output-stays-on-a-card-without-long-packets", SHOWS)
    def test_output_stays_on_a_card_without_long_packets(self):
        self.reproduce()

    @open_bug("damaging-card-ends-the-job", SHOWS)
    def test_damaging_card_ends_the_job(self):
        self.reproduce()

    @open_bug("rested-card-is-not-tried-again", SHOWS)
    def test_rested_card_is_not_tried_again(self):
        self.reproduce()

    @open_bug("reloaded-card-never-returns", SHOWS)
    def test_reloaded_card_never_returns(self):
        self.reproduce()

    @open_bug("strict-reverse-paths-leave-one-card", SHOWS)
    def test_strict_reverse_paths_leave_one_card(self):
        self.reproduce()

    @open_bug("old-kernel-leaves-a-user-one-card", SHOWS)
    def test_old_kernel_leaves_a_user_one_card(self):
        self.reproduce()

    @open_bug("rail-routed-by-source-is-not-reached", SHOWS)
    def test_rail_routed_by_source_is_not_reached(self):
        self.reproduce()

    @open_bug("path-dies-just-before-a-short-fault", SHOWS)
    def test_path_dies_just_before_a_short_fault(self):
        self.reproduce()

    @open_bug("damaged-bit-crashes-a-libfabric-rank", SHOWS)
    def test_damaged_bit_crashes_a_libfabric_rank(self):
        self.reproduce()

    @open_bug("several-cards-take-the-programs-descriptors", SHOWS)
    def test_several_cards_take_the_programs_descriptors(self):
        self.reproduce()

    @open_bug("replayed-opening-holds-a-socket-for-ever", SHOWS)
    def test_replayed_opening_holds_a_socket_for_ever(self):
        self.reproduce()

    @open_bug("bare-libmpi-breaks-open-mpi-programs", SHOWS)
    def test_bare_libmpi_breaks_open_mpi_programs(self):
        self.reproduce()

    @open_bug("open-mpi-names-are-missing", SHOWS)
    def test_open_mpi_names_are_missing(self):
        self.reproduce()

    @open_bug("open-mpi-split-types-fail", SHOWS)
    def test_open_mpi_split_types_fail(self):
        self.reproduce()

    @open_bug("name-of-a-null-handle-ends-the-job", SHOWS)
    def test_name_of_a_null_handle_ends_the_job(self):
        self.reproduce()

    @open_bug("gpus-per-task-leaves-a-node-one-gpu", SHOWS)
    def test_gpus_per_task_leaves_a_node_one_gpu(self):
        self.reproduce()

    @open_bug("mixed-hosts-over-63-changes-are-refused", SHOWS)
    def test_mixed_hosts_over_63_changes_are_refused(self):
        self.reproduce()

    @open_bug("page-misdates-recoveries-after-a-restart", SHOWS)
    def test_page_misdates_recoveries_after_a_restart(self):
        self.reproduce()

    @open_bug("contained-rank-gets-another-files-stack", SHOWS)
    def test_contained_rank_gets_another_files_stack(self):
        self.reproduce()

    @open_bug("stack-overflow-prints-no-stack", SHOWS)
    def test_stack_overflow_prints_no_stack(self):
        self.reproduce()

    @open_bug("more-than-six-readers", SHOWS)
    def test_more_than_six_readers(self):
        self.reproduce()

    @open_bug("hung-shared-folder-makes-every-host-unfit", SHOWS)
    def test_hung_shared_folder_makes_every_host_unfit(self):
        self.reproduce()

    @open_bug("writer-behind-a-long-holder-waits-hundreds-of-epochs", SHOWS)
    def test_writer_behind_a_long_holder_waits_hundreds_of_epochs(self):
        self.reproduce()

    @open_bug("wait-for-a-buffer-flush-hides-a-deadlock", SHOWS)
    def test_wait_for_a_buffer_flush_hides_a_deadlock(self):
        self.reproduce()

    @open_bug("calls-that-open-mpi-accepts-end-the-job", SHOWS)
    def test_calls_that_open_mpi_accepts_end_the_job(self):
        self.reproduce()

    @open_bug("stacks-still-cut-system-calls-short", SHOWS)
    def test_stacks_still_cut_system_calls_short(self):
        self.reproduce()

    @open_bug("stop-is-forgotten-by-a-keeper-that-was-away", SHOWS)
    def test_stop_is_forgotten_by_a_keeper_that_was_away(self):
        self.reproduce()

    @open_bug("mapped-or-once-closed-output-refuses-the-rerun", SHOWS)
    def test_mapped_or_once_closed_output_refuses_the_rerun(self):
        self.reproduce()

    # These two are fixed, but have forms that no quicker test has.
    def test_eviction_of_machine_0_uses_up_a_restart(self):
        self.reproduce()

    def test_spare_does_not_replace_an_absent_machine(self):
        self.reproduce()
