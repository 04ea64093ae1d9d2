"""Checkpoints that the release 960cbcf4 wrote still resume.

format-1.tar.gz has a folder for each of JOBS. That release's saver ran each with LEAVE_AT=3, or to
its end, as root in /mnt. A job without a name is known by its user, folder and command.
"""

import shutil
import tarfile
from pathlib import Path

from checkpoints.rig import SAVER, SaverTest
from harness import endless_input
from job_test import HYDRA, SLUICE

RUN = (SLUICE, "run", "-n", 2, "--local-nodes", 2)
JOBS = {
    "named": ((*RUN, "./saver"), {"name": "survey"}),
    "unnamed": ((*RUN, "--env", "SHOT=1", "./saver", "a"), {"SLURM_ARRAY_TASK_ID": 5}),
    "grid-engine": ((*RUN, "./saver"), {"SGE_TASK_ID": 5}),
    "two-programs": (
        (*HYDRA, "-hosts", "a,b", "-n", 1, "./saver", ":", "-n", 1, "./saver", "a"),
        {},
    ),
    "finished": ((*RUN, "./saver"), {}),
}


class FormatOne(SaverTest):
    def unpack(self, job, without):
        for folder in "local", "far":
            shutil.rmtree(self.directory / folder, ignore_errors=True)
        with tarfile.open(Path(__file__).with_name("format-1.tar.gz")) as sample:
            sample.extractall(self.directory)
        for folder in {"local", "far"} - {without}:
            (self.directory / job / folder).rename(self.directory / folder)
        for each in JOBS:
            shutil.rmtree(self.directory / each)
        if not (self.directory / "saver").exists():
            shutil.copy(SAVER, self.directory / "saver")

    def rerun(self, job, **more):
        command, variables = JOBS[job]
        return self.start_command(
            *("unshare", "-rm", "sh", "-c", 'mount --bind . /mnt && cd /mnt && exec "$@"', "sh"),
            *command,
            env=self.variables(**{"local": "local", "shared": "far", **variables, **more}),
            stdin=endless_input(),
        )

    def test_an_unfinished_job_resumes_and_is_compared_from_then_on(self):
        for job in JOBS.keys() - {"finished"}:
            for without in "local", "far":
                with self.subTest(job=job, without=without):
                    self.unpack(job, without)
                    consent = {"fresh": "" if job == "named" else 0}
                    run = self.rerun(job, LEAVE_AT=4, **consent)
                    self.assertEqual((run.code, self.steps("resumed")), (3, [3]), run.err)
                    self.assertIn("nothing could be compared", run.err)
                    run = self.rerun(job, **consent)
                    self.assert_finishes(run, [4], ranks=2)
                    self.assertNotIn("nothing could be compared", run.err)

    def test_a_finished_job_stays_finished(self):
        self.unpack("finished", None)
        run = self.rerun("finished", fresh="")
        self.assert_finishes(run, [0], ranks=2)
        self.assertIn("its last run finished", run.err)
