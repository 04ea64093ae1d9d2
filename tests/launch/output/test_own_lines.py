"""A line of `sluice run`'s own that cannot be written, or not yet, changes nothing else."""

import os
import signal
import subprocess
import time

from harness import SECRET, LaunchTest, subject, wait_until
from job_test import free_port


class OwnLines(LaunchTest):
    def pipe_without_reader(self):
        reader, writer = os.pipe()
        os.close(reader)
        self.addCleanup(os.close, writer)
        return writer

    def test_an_error_that_cannot_be_printed_keeps_its_exit_code(self):
        with open("/dev/full", "w") as full:
            for stream in (full, self.pipe_without_reader()):
                self.assertEqual(self.start("-n", 0, "true", stderr=stream).code, 2)
                self.assertEqual(self.start("-n", 1, "./missing", stderr=stream).code, 127)

    def test_a_slow_join_outlives_its_reader(self):
        port = free_port()
        host = self.start("-n", 2, "--nodes", 2, "--node-id", 0, "--job-name", "test",
                          "--join", f"127.0.0.1:{port}",
                          subject(), "sum", env={"SLUICE_SECRET": SECRET},
                          stderr=self.pipe_without_reader())
        time.sleep(17)  # the first notice is due after 15 s
        self.assertIsNone(host.process.poll())
        self.assert_sums([host, self.start_node(1, 2, port, "-n", 2, subject(), "sum")], 2)

    def finish_behind_a_stalled_reader(self):
        """The ranks finish on SIGTERM, and its notice cannot be written until the grace is long over."""
        script = f"seq 8000; exec {subject()} checkpoint >> log"
        log = self.directory / "log"
        log.touch()
        run = self.start("-n", 2, "--local-nodes", 2, "--grace", 5, "sh", "-c", script,
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.addCleanup(run.process.stdout.close)
        wait_until(lambda: log.read_text().count("ready ") == 2, "the ranks")
        time.sleep(0.5)
        run.process.send_signal(signal.SIGTERM)
        time.sleep(10)
        self.assertIsNone(run.process.poll())
        return run

    def test_a_slow_reader_does_not_fail_local_nodes_that_have_finished_after_sigterm(self):
        run = self.finish_behind_a_stalled_reader()
        lines = run.process.communicate()[0].splitlines()
        self.assertEqual((run.code, sum(map(bytes.isdigit, lines))), (143, 16000))
        self.assertIn(b"ended in good order", b"".join(lines))
        self.assertNotIn(b"job-fatal", b"".join(lines))

    def test_a_second_signal_ends_that_wait(self):
        run = self.finish_behind_a_stalled_reader()
        run.process.send_signal(signal.SIGTERM)
        self.assertEqual(run.code, 143)  # though nobody reads
        self.assertLess(sum(map(bytes.isdigit, run.process.stdout.read().splitlines())), 16000)
