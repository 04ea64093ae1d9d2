"""What must hold under a launcher that serves PMIx. test_open_mpirun.py and test_slurm_pmix.py run it."""

import os
import signal
import time
from pathlib import Path

import hosted
from harness import subject, sums, wait_until
from hosted import LIBRARY, Running


class Pmix(hosted.Hosted):
    test_any_placement_gives_the_same_bits = Running.test_any_placement_gives_the_same_bits
    test_large_messages = Running.test_large_messages_go_from_rank_to_rank
    test_a_clean_wrapper = Running.test_ranks_do_not_run_alone_below_a_wrapper_that_passes_nothing_on
    test_one_rank = Running.test_one_rank
    test_overflow = Running.test_options_come_from_the_environment_and_the_report_is_there_at_the_end
    test_a_bad_option_is_named_once = Running.test_a_bad_option_is_named_once
    test_who_names_it = Running.test_a_bad_option_is_named_by_machine_0_however_late_or_else_by_another

    def assert_ends_in_time(self, run):
        began = time.monotonic()
        self.assertNotEqual(run.code, 0)
        wait_until(lambda: not self.processes(), "the job to end")
        self.assertLess(time.monotonic() - began, 30)

    def test_only_one_bridge_for_each_agent_stays_with_a_running_job(self):
        run = self.job("abab", "until", "stop")
        for pid, _ in run.wait_ready(4).values():
            self.assertNotIn("libpmix", Path(f"/proc/{pid}/maps").read_text())
        wait_until(lambda: list(self.processes().values()).count("sluice-pmix") == 2, "the others to end")
        (self.directory / "stop").touch()
        self.assert_sums([run], 4)

    def test_the_tools_of_ranks_are_refused_and_the_job_goes_on(self):
        run = self.job("aab", "system", f"! {subject()} sum")
        self.assertEqual((run.code, run.lines("rank ")), (0, []), run.err)
        self.assertEqual(run.err.count("one MPI program only"), 3)

    def test_a_second_program_is_refused(self):
        run = self.launch("aab", "sh", "-c", f"{subject()} sum && ! {subject()} sum", env=LIBRARY)
        self.assertEqual((run.code, run.lines("rank ")), (0, sums(3)), run.err)
        self.assertEqual(run.err.count("one MPI program only"), 3)

    def test_unless_the_job_has_one_task(self):
        run = self.launch("a", "sh", "-c", f"{subject()} sum && {subject()} sum", env=LIBRARY)
        self.assertEqual((run.code, run.lines("rank ")), (0, sums(1) * 2), run.err)

    def test_a_rank_that_is_killed_ends_the_job(self):
        run = self.job("abab", "until", "never")
        os.kill(run.wait_ready(4)[3][0], signal.SIGKILL)
        self.assert_ends_in_time(run)

    def test_a_rank_that_exits_with_0_ends_the_job(self):
        """The launcher sees nothing wrong with that."""
        run = self.job("abab", "quit")
        self.assert_ends_in_time(run)
        self.assert_fatal(run, "rank 3 ended before MPI_Finalize")

    def start_without_the_last_rank(self, instead, **variables):
        """It waits for the file `go`. The others wait in MPI_Init, each below a wrapper."""
        script = ("if [ $PMIX_RANK = 3 ]; then while [ ! -e go ]; do sleep 0.05; done; "
                  f"{instead}; fi; {subject()} sum; sleep 100")
        run = self.launch("abab", "sh", "-c", script, env={**LIBRARY, **variables})
        wait_until(lambda: list(self.processes().values()).count("sluice-pmix") == 3, "the others")
        time.sleep(2)
        return run

    def test_a_rank_that_dies_in_init_ends_the_job(self):
        run = self.start_without_the_last_rank("exit")
        os.kill(max(pid for pid, name in self.processes().items() if name == "subject"),
                signal.SIGKILL)
        self.assert_ends_in_time(run)

    def test_a_rank_that_ends_before_init_ends_the_job(self):
        run = self.start_without_the_last_rank("exit")
        (self.directory / "go").touch()
        self.assert_ends_in_time(run)

    def test_a_rank_that_stops_before_init_ends_the_job(self):
        run = self.start_without_the_last_rank("kill -STOP $$")
        (self.directory / "go").touch()
        self.assert_ends_in_time(run)
        self.assert_one_line(run, "rank 3 has been stopped")

    def test_it_is_not_named_by_the_variable_of_an_outer_launcher(self):
        run = self.start_without_the_last_rank("kill -STOP $$", PMI_RANK="7")
        (self.directory / "go").touch()
        self.assert_ends_in_time(run)
        self.assert_one_line(run, "rank 3 has been stopped")
