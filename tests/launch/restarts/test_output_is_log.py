"""With --restarts the standard output must be a log, since it holds the lines of every attempt."""
# Each test runs by itself.

import os

from harness import SECRET, LaunchTest, wait_until
from job_test import SLUICE, free_port
from open_bug import open_bug

FILTER = "touch ran; read word; echo $SLUICE_ATTEMPT $word; [ $SLUICE_ATTEMPT = 1 ] || kill -9 $$"
BOTH_ATTEMPTS = ["0 record", "1 record"]


class OutputIsLog(LaunchTest):
    def in_each_form(self, redirections, options="", variable=""):
        """Yields the run of a filter that stamps its results, and is killed after the first."""
        (self.directory / "in").write_text("record\n")
        for form in "", "--local-nodes 1", f"--nodes 1 --node-id 0 --join 127.0.0.1:{free_port()}":
            (self.directory / "out").write_text("")
            line = (f"unset SLUICE_OUTPUT_IS_LOG; {variable} exec {SLUICE} run -n 1 --restarts 1 "
                    f'{options} {form} bash -c "$0" < in {redirections}')
            run = self.start_command("bash", "-c", line, FILTER, env={"SLUICE_SECRET": SECRET})
            run.process.wait(60)
            wait_until(lambda: not self.processes(), "the pipe's reader to end")
            yield run

    def results(self):
        lines = (self.directory / "out").read_text().splitlines()
        return [line for line in lines if not line.startswith("sluice: ")]

    def test_a_file_or_pipe_of_results_is_refused_before_any_rank_runs(self):
        for redirections in "> out", ">> out", "> >(cat > out)":
            for variable in "", "SLUICE_OUTPUT_IS_LOG=0":
                for run in self.in_each_form(redirections, variable=variable):
                    self.assertEqual((run.code, self.results()), (2, []), run.err)
                    self.assertFalse((self.directory / "ran").exists())
                    for cure in "2>&1", "--output-is-log":
                        self.assertIn(cure, run.err)

    def test_a_file_or_pipe_that_has_the_errors_too_keeps_all_attempts(self):
        for redirections in "> out 2>&1", ">> out 2>> out", "> >(cat > out) 2>&1":
            for run in self.in_each_form(redirections):
                self.assertEqual((run.code, self.results()), (0, BOTH_ATTEMPTS), redirections)

    def test_so_does_one_that_is_declared_a_log(self):
        for declaration in {"options": "--output-is-log"}, {"variable": "SLUICE_OUTPUT_IS_LOG=1"}:
            for run in self.in_each_form("> out", **declaration):
                self.assertEqual((run.code, self.results()), (0, BOTH_ATTEMPTS), run.err)

    def test_a_device_is_a_log(self):
        screen, terminal = os.openpty()
        self.addCleanup(os.close, screen)
        self.addCleanup(os.close, terminal)
        for device in "/dev/null", os.ttyname(terminal):
            for run in self.in_each_form(f"> {device}"):
                self.assertEqual(run.code, 0, run.err)

    @open_bug("filter-behind-2-to-1-counts-twice", "a success has a result twice")
    def test_a_reader_that_picks_results_out_of_a_log_gets_each_once(self):
        run = next(self.in_each_form("> >(grep record > out) 2>&1"))
        self.assertTrue(run.code != 0 or len(self.results()) == 1, "a success has a result twice")
