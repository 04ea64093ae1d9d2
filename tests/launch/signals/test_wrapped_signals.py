"""A program gets its signal and writes its checkpoint, whatever stands between it and us."""

import os
import signal
import time
import unittest

import hosted
import hydra
from harness import FATAL, subject, wait_until
from job_test import SANITIZED, SLUICE
from open_bug import open_bug

WRAPPER = ("sh", "-c", '"$@"; exit $?', "sh")
CONTAINER = ("unshare", "--map-root-user", "--pid", "--fork", "--mount-proc")


class WrappedSignals(hydra.HydraTest):
    def assert_checkpoints(self, run, ranks, number, code):
        self.assertEqual(run.code, code, run.err)
        self.assertEqual(len(run.lines("checkpoint ")), ranks)
        self.assertIn(f" on {number}: ", run.lines("checkpoint ")[0])
        self.assertNotIn(FATAL, run.err)

    def signal_every_process(self, number, *arguments):
        run = self.start("-n", 2, "--grace", 600, *arguments)
        run.wait_ready(2)
        run.signal_every_process(number)
        return run

    def test_a_user_signal_that_kills_the_wrappers_spares_the_checkpoint_but_is_no_success(self):
        for form in ((), ("--local-nodes", 2)):
            run = self.signal_every_process(signal.SIGUSR1, *form, *WRAPPER, subject(), "checkpoint")
            self.assert_checkpoints(run, 2, signal.SIGUSR1, 128 + signal.SIGUSR1)
            self.assertIn("had killed a wrapper", run.err)

    def test_so_does_a_signal_that_kills_only_one_of_two_wrappers(self):
        hardy = ("sh", "-c", 'trap : TERM USR2; "$@"; exit $?', "sh")
        runs = [(number, self.signal_every_process(number, *wrappers, subject(), "checkpoint"))
                for number in (signal.SIGTERM, signal.SIGUSR2)
                for wrappers in (hardy + WRAPPER, WRAPPER + hardy)]
        for number, run in runs:
            self.assert_checkpoints(run, 2, number, 128 + number)
            self.assertIn("had killed a wrapper", run.err)

    def test_a_program_outlives_the_filter_that_the_signal_has_killed(self):
        """Its last line goes to the dead filter, so only the launcher can tell that it finished."""
        runs = [(number, self.signal_every_process(number, "bash", "-c", script))
                for number in (signal.SIGTERM, signal.SIGUSR1)
                for script in (f"{subject()} checkpoint | cat", f"exec {subject()} checkpoint > >(cat)")]
        for number, run in runs:
            self.assertEqual(run.code, 128 + number, run.err)
            self.assertIn("the ranks have finished", run.err)
            self.assertNotIn(FATAL, run.err)

    def lose_filter_after_finalize(self, script, *options):
        run = self.signal_every_process(signal.SIGTERM, *options, "bash", "-c", script)
        self.let_save_without("cat")
        self.assertEqual(run.code, 128 + signal.SIGTERM, run.err)
        self.assertRegex(run.err, "had killed a filter|cat .* was killed by SIGTERM")
        self.assertEqual(run.err.count("saved "), 2)

    def let_save_without(self, filter_name):
        wait_until(lambda: filter_name not in self.processes().values(), "the filter to end")
        (self.directory / "go").touch()

    def test_so_it_does_after_finalize(self):
        self.lose_filter_after_finalize(f"exec {subject()} save-late printing > >(cat)")

    def test_the_loss_is_told_if_the_program_prints_no_more_and_its_wrapper_lives(self):
        self.lose_filter_after_finalize(f"trap : TERM; {subject()} save-late | cat; exit 0")

    @unittest.skipIf(SANITIZED, "MPICH leaks")
    def test_and_if_it_runs_on_the_systems_mpich(self):
        self.lose_filter_after_finalize(f"exec {subject()} save-late > >(cat)", "--library", "system")

    @unittest.skipIf(SANITIZED, "MPICH leaks")
    @open_bug("dead-filter-kills-program-elsewhere", "^141 != ")
    def test_a_program_on_the_systems_mpich_outlives_its_filter(self):
        self.lose_filter_after_finalize(f"exec {subject()} save-late printing > >(cat)",
                                        "--library", "system")

    def lose_filter_under_another_launcher(self, grace):
        run = self.launch("aa", "bash", "-c", f"exec {subject()} save-late printing > >(cat)",
                          env={**hosted.LIBRARY, "SLUICE_GRACE": grace})
        run.wait_ready(2)
        # As mpiexec would. Once it has passed a signal on itself, it often loses the exit codes.
        for line in run.lines("ready "):
            os.killpg(int(line.split()[2]), signal.SIGUSR1)
        self.let_save_without("cat")
        self.assertNotEqual(run.code, 0)
        return run.err.count("saved ")

    def test_a_program_outlives_its_filter_under_another_launcher(self):
        self.assertEqual(self.lose_filter_under_another_launcher("600"), 2)

    def test_also_if_that_launcher_passes_the_signal_on(self):
        run = self.launch("aa", "bash", "-c", f"exec {subject()} save-late printing > >(cat)",
                          env={**hosted.LIBRARY, "SLUICE_GRACE": "600"})
        run.wait_ready(2)
        os.kill(run.pid, signal.SIGUSR1)
        self.let_save_without("cat")
        run.process.wait(60)
        self.assertEqual(run.err.count("saved "), 2)

    def test_but_there_only_for_the_grace(self):
        self.assertEqual(self.lose_filter_under_another_launcher("0"), 0)

    def test_and_a_program_that_leaves_at_once_cannot_hide_the_loss(self):
        run = self.launch("a", "bash", "-c", f"exec {subject()} print-to-nobody > >(cat)",
                          env={**hosted.LIBRARY, "VANISH_AT_THE_END": "1"})
        self.assertNotEqual(run.code, 0)

    def test_what_is_printed_to_a_finished_filter_after_a_signal_is_lost(self):
        run = self.start("-n", 1, "bash", "-c", f"{subject()} save-late printing | head -n 1")
        run.wait_ready(1)
        self.let_save_without("head")
        time.sleep(1)
        os.kill(run.pid, signal.SIGUSR1)
        self.assertEqual(run.code, 128 + signal.SIGUSR1, run.err)

    def test_without_a_signal_a_lost_filter_still_kills_its_program(self):
        script = f"exec > >(:); wait $!; exec {subject()} sum"
        self.assert_fatal(self.start("-n", 1, "bash", "-c", script), "SIGPIPE")

    def test_a_program_in_a_pid_namespace_of_its_own(self):
        for number, wrappers in ((signal.SIGTERM, CONTAINER), (signal.SIGUSR1, CONTAINER * 2),
                                 (signal.SIGUSR2, CONTAINER + WRAPPER)):
            run = self.start("-n", 2, *wrappers, subject(), "checkpoint")
            run.wait_ready(2)
            os.kill(run.pid, number)
            self.assert_checkpoints(run, 2, number, 143 if number == signal.SIGTERM else 0)

    def test_a_helper_in_another_namespace_with_the_same_id_is_not_taken_for_it(self):
        script = (f'"$@" sh -c "until [ -e go ]; do sleep 0.05; done; exec {subject()} checkpoint" & '
                  'program=$!; "$@" --kill-child sh -c "touch go; until [ -e stop ]; do sleep 0.05; done" & '
                  'wait $program; touch stop')
        run = self.start("-n", 1, "sh", "-c", script, "sh", *CONTAINER)
        run.wait_ready(1)
        os.kill(run.pid, signal.SIGTERM)
        self.assert_checkpoints(run, 1, signal.SIGTERM, 143)

    def test_more_wrappers_than_the_launcher_has_descriptors_to_spare(self):
        run = self.start_command("prlimit", "--nofile=40", SLUICE, "run", "-n", 12, *WRAPPER,
                                 subject(), "checkpoint")
        run.wait_ready(12)
        os.kill(run.pid, signal.SIGUSR1)
        self.assert_checkpoints(run, 12, signal.SIGUSR1, 0)

    @unittest.skipIf(SANITIZED, "MPICH leaks")
    def test_a_program_on_the_systems_mpich(self):
        command = ("--library", "system", "--grace", 600, *WRAPPER, subject(), "checkpoint")
        for runs in self.each_form(3, *command):
            for run in runs:
                run.wait_ready(3 // len(runs))
            for run in runs:
                os.kill(run.pid, signal.SIGTERM)
            for run in runs:
                self.assert_checkpoints(run, 3 // len(runs), signal.SIGTERM, 143)
        runs = self.start_nodes(3, "-n", 3, *command)
        for run in runs:
            run.wait_ready(1)
        os.kill(runs[-1].pid, signal.SIGTERM)
        for run in runs:
            self.assert_fatal(run, "machine 2", "is shutting down", code=75)
            self.assertEqual(len(run.lines("checkpoint ")), 1)
        run = self.start("-n", 1, *command)
        run.wait_ready(1)
        os.kill(run.pid, signal.SIGUSR1)
        self.assert_checkpoints(run, 1, signal.SIGUSR1, 0)
