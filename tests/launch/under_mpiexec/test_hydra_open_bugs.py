"""Open bugs of jobs under MPICH's mpiexec. Each test demands what the promise does."""
# Each test runs by itself.

import hosted
import hydra
import processes
from harness import subject
from job_test import BUILD
from open_bug import open_bug


class Losses(hosted.Hosted, hydra.HydraTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    @open_bug("lost-rank-at-hosted-start", "in vain for the job to end")
    def test_a_rank_that_ends_before_its_program_is_loaded_ends_the_job(self):
        run = self.launch("ab", *self.SPARE_SURVIVORS, "sh", "-c",
                          f"[ $PMI_RANK = 1 ] || exec {subject()} sum", env=hosted.LIBRARY)
        processes.wait_until(lambda: run.process.poll() is not None, 30, "the job to end")

    @open_bug("hosted-time-limit-blames-a-rank", "'time-limit' not found")
    def test_the_time_limit_is_named_if_a_handler_exits(self):
        run = self.launch("aa", BUILD / "tests/stoppable", "quits",
                          env={**hosted.LIBRARY, "SLUICE_TIME_LIMIT": "1"})
        run.process.wait(60)
        self.assertIn("time-limit", run.err)
