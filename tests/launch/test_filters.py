"""Processes that outlive a rank and hold its output, as in `./program > >(gzip > out.gz)`."""

import json
import os
import signal
import subprocess
import time

from harness import LaunchTest, subject, wait_until


class Filters(LaunchTest):
    def test_a_filter_gets_to_finish(self):
        for redirection in ("", "exec &> /dev/null; "):
            script = redirection + f"exec {subject()} sum > >(sleep 1; cat > out.$PMI_RANK)"
            for runs in self.each_form(3, "--grace", 0, "bash", "-c", script):
                self.assert_succeeds(*runs)
                for rank in range(3):
                    file = self.directory / f"out.{rank}"
                    self.assertEqual(file.read_text(), f"rank {rank} of 3: sum 3\n")
                    file.unlink()

    def test_a_slow_reader_or_a_long_computation_is_waited_for_but_an_idler_is_not(self):
        """Each outlasts the 10 s for which a filter may do nothing."""
        idlers = [self.start("-n", 2, *form, "--report", f"report{len(form)}", "sh", "-c",
                             "sleep 1000 &") for form in ((), ("--local-nodes", 2))]
        busy = self.start("-n", 1, "bash", "-c", "echo x > >(until [ -e go ]; do :; done; cat)")
        # The rank's pipe, the forwarder and our pipe fill up, and the rest stays with the filter.
        held_up = self.start("-n", 1, "bash", "-c", "seq 200000 > >(tac)", stdout=subprocess.PIPE)
        for run, report in zip(idlers, ("report0", "report2")):
            self.assertEqual(run.code, 1)
            self.assertIn("sleep (process ", run.err)
            report = json.loads((self.directory / report).read_text())
            self.assertEqual(report["exit_code"], 1)
            self.assertIn("output may be lost", report["fatal_error"])
        time.sleep(2)
        (self.directory / "go").touch()
        self.assertEqual((busy.code, busy.out), (0, "x\n"))
        self.assertEqual(len(held_up.process.communicate()[0].splitlines()), 200000)
        self.assertEqual(held_up.code, 0)

    def test_a_helper_that_holds_no_output_is_killed_without_a_word(self):
        script = "sleep 1000 > /dev/null 2>&1 &"
        self.assert_succeeds(self.start("-n", 2, "--grace", 600, "sh", "-c", script))

    def test_an_interrupt_ends_the_wait_and_is_no_success(self):
        run = self.start("-n", 1, "--grace", 600, "--report", "report", "sh", "-c", "sleep 1000 &")
        wait_until((self.directory / "report").exists, "the job's end")
        os.kill(run.pid, signal.SIGINT)
        self.assert_refused(run, "output may be lost")
