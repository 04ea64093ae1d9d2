"""With %j, each job has a report of its own."""

from harness import LaunchTest, subject


class OneStep(LaunchTest):
    def test_two_jobs_within_one_slurm_step_keep_both_reports(self):
        step = {"SLURM_JOB_ID": "12", "SLURM_STEP_ID": "3"}
        for _ in range(2):
            run = self.start("-n", 1, "--report", "report-%j", subject(), "sum", env=step)
            self.assert_succeeds(run)
        self.assertEqual(len(list(self.directory.glob("report-*"))), 2, "reports")
