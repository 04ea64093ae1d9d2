"""The ranks' output reaches ours line by line, and a reader can slow nobody but them."""

import collections
import os
import signal
import subprocess
import time

from harness import FATAL, LaunchTest, subject, wait_until
from job_test import SLUICE


class Output(LaunchTest):
    def test_lines_written_in_pieces_never_mix(self):
        script = 'for i in 1 2 3 4 5; do printf "$$ "; printf "$$ " >&2; sleep 0.01; ' \
                 'echo $$; echo $$ >&2; done'
        for runs in self.each_form(12, "sh", "-c", script):
            self.assertEqual([run.code for run in runs], [0] * len(runs))
            for text in ("".join(run.out for run in runs), "".join(run.err for run in runs)):
                self.assertRegex(text, r"\A((\d+) \2\n){60}\Z")

    def test_long_lines_stay_whole_in_one_pipe_with_few_open_files(self):
        script = r'for fd in 1 2; do (yes $$ | head -n 20000 | tr "\n" " "; echo) >&$fd; done'
        run = self.start_command(
            "prlimit", "--nofile=64", SLUICE, "run", "-n", 60, "--local-nodes", 4, "sh", "-c",
            script, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        lines = run.process.communicate()[0].splitlines()
        self.assertEqual(run.code, 0)
        counts = [list(collections.Counter(line.split()).values()) for line in lines]
        self.assertEqual(counts, [[20000]] * 120)

    def test_a_last_line_without_an_end_is_kept_and_kept_apart(self):
        one, three = (self.start("-n", ranks, "printf", "end") for ranks in (1, 3))
        self.assert_succeeds(one, three)
        self.assertEqual((one.out, three.out), ("end", "end\nend\nend"))

    def test_lines_that_were_never_flushed_survive_a_crash(self):
        run = self.start("-n", 1, subject(), "last-words")
        self.assert_fatal(run)
        self.assertEqual(run.out, "before\nafter\n")

    def test_an_endless_line_is_passed_on_before_it_ends(self):
        script = "head -c 5000000 /dev/zero; until [ -e seen ]; do sleep 0.05; done"
        run = self.start("-n", 1, "sh", "-c", script)
        wait_until(lambda: len(run.out) > 3000000, "the first pieces")
        (self.directory / "seen").touch()
        self.assert_succeeds(run)
        self.assertEqual(run.out, "\0" * 5000000)

    def test_a_closed_output_does_not_end_the_job(self):
        run = self.start("-n", 4, "--local-nodes", 2, "seq", 200000, stdout=subprocess.PIPE)
        run.process.stdout.close()
        self.assert_succeeds(run)

    def test_a_full_disk_is_mentioned_once(self):
        with open("/dev/full", "w") as full:
            run = self.start("-n", 4, "seq", 200000, stdout=full)
        self.assertEqual(run.code, 0)
        self.assertRegex(run.err, r"\Asluice: .*No space left.*\n\Z")

    def test_a_reader_that_pauses_past_the_silence_limit_is_only_delay(self):
        run = self.start("-n", 4, "--local-nodes", 2, "sh", "-c",
                         f"seq 200000 & {subject()} sum; wait", stdout=subprocess.PIPE)
        time.sleep(12)
        self.assertEqual(len(run.process.communicate()[0].splitlines()), 4 * 200001)
        self.assert_succeeds(run)

    def test_a_stalled_reader_delays_neither_the_verdict_nor_an_interrupt(self):
        script = "mkdir first 2>/dev/null && exec yes; sleep 0.5; exit 3"
        run = self.start("-n", 2, "--grace", 0, "sh", "-c", script, stdout=subprocess.PIPE)
        wait_until(lambda: FATAL in run.err and "yes" not in self.processes().values(), "the end")
        os.kill(run.pid, signal.SIGINT)
        self.assert_fatal(run, code=3)
        run.process.stdout.close()
