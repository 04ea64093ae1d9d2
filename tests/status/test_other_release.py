"""Sluice may be upgraded while a job runs."""

import subprocess

from job_test import BUILD, JobTest
from scene import sluice


class OtherRelease(JobTest):
    def test_a_release_whose_grants_look_like_that_is_believed(self):
        command = [BUILD / "tests/older_job", "{}", "node7"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as job:
            try:
                job.stdout.readline()
                for wish, code in (["stop"], 0), (["drain", "node7"], 0), (["drain", "node8"], 1):
                    self.assertEqual(sluice(*wish, "01dca11e").returncode, code, wish)
            finally:
                job.kill()

    def test_an_answer_that_does_not_fit_the_request_is_an_error(self):
        wishes = [("stop",), ("drain", "node7")]
        # 0.2.0's front takes every request for a watch, and its agents take most for a question.
        for answer, commands in (
            ("{}", [*wishes, ("status",), ("status", "--stacks")]),
            ('{"state": "running"}', [*wishes, ("status", "--watch")]),
        ):
            with subprocess.Popen(
                [BUILD / "tests/older_job", answer], stdout=subprocess.PIPE
            ) as job:
                try:
                    job.stdout.readline()
                    for command in commands:
                        run = sluice(*command, "01dca11e")
                        self.assertEqual(run.returncode, 1, command)
                        self.assertIn("another release", run.stderr, command)
                finally:
                    job.kill()
