"""Bugs of the library that lose no data, open or fixed. Each test demands what the promise does."""

import re
import subprocess
import time
import unittest

from job_test import KIB, MIB, SANITIZED, SLUICE, JobTest, sluice_run
from open_bug import open_bug
from processes import wait_until

STAYED = "sends could not be cancelled"


class OpenBugs(JobTest):
    def result_of(self, program, case, **options):
        self.report = self.run_job(f"mpi/{program}", case, ranks=2, **options)
        return int(re.search(r"(?m)^result (\d+)$", self.report["output"])[1])

    def test_a_send_in_the_pool_can_be_cancelled_after_a_later_overflow(self):
        stayed = self.result_of("late_cancels", "send_before_an_overflow", pool=64 * KIB)
        self.assertEqual(stayed, 0, STAYED)

    def test_a_send_that_was_held_back_can_be_cancelled(self):
        stayed = self.result_of("late_cancels", "send_behind_an_overflow", pool=64 * KIB)
        self.assertEqual(stayed, 0, STAYED)

    def test_all_sends_of_a_burst_that_fits_the_pool_can_be_cancelled(self):
        stayed = self.result_of("late_cancels", "sends_in_a_row", nodes=2)
        self.assertEqual(self.report["messages_rejected"], 0)
        self.assertEqual(stayed, 0, STAYED)

    def test_the_root_of_nonblocking_broadcasts_runs_only_128_ahead(self):
        running_at_once = 16
        self.assertLessEqual(self.result_of("stated_bounds", "broadcasts_ahead", nodes=2),
                             128 + running_at_once, "the root ran too far ahead")

    @unittest.skipIf(SANITIZED, "it measures time")
    def test_a_long_nonblocking_sum_goes_on_while_a_rank_computes(self):
        stalls = self.result_of("stated_bounds", "slow_sums_of_128_kib", nodes=2)
        self.assertLess(stalls, 15, "the sums stalled")

    @open_bug("memory-outside-the-sum", "the memory grew with the message")
    def test_sendrecv_replace_takes_no_memory_of_its_messages_size(self):
        growth = self.result_of("stated_bounds", "mib_to_replace_128_mib", pool=MIB, send_limit=MIB)
        self.assertLess(growth, 64, "the memory grew with the message")

    def test_only_the_aggregator_needs_the_file_for_a_read_of_overlapping_stretches(self):
        self.assertEqual(self.result_of("read_by_aggregator", "apart"), 0)
        self.assertEqual(self.result_of("read_by_aggregator", "overlapping"), 0,
                         "another rank looked for the file")

    def test_status_shows_a_reader_that_pauses_for_a_waiting_writer(self):
        output = self.scratch / "output"
        with output.open("w") as log:
            job = subprocess.Popen(sluice_run("mpi/reader_in_a_pause", ranks=4),
                                   cwd=self.scratch, stdin=subprocess.DEVNULL, stdout=log)
        wait_until(lambda: subprocess.call([SLUICE, "status"], stdout=subprocess.DEVNULL) == 0,
                   120, "the job's status")
        wait_until(lambda: "asks" in output.read_text(), 120, "the reader")
        shown = ""  # the status may be a second old, and older on a busy host
        waiting = re.compile(r"for the lock at rank 0 +\[.*2\]")
        while not waiting.search(shown) and job.poll() is None:
            status = subprocess.run([SLUICE, "status"], capture_output=True, text=True, check=False)
            shown += status.stdout
            time.sleep(0.1)
        self.assertEqual(job.wait(120), 0)
        self.assertRegex(shown, waiting)
