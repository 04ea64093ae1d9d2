"""What a job takes from its allocation when the command line does not say."""
# Each test runs by itself.

import hosted
import slurm
from harness import SECRET, endless_input, subject, sums, wait_until
from job_test import HYDRA, SLUICE


class Defaults(slurm.SlurmTest):
    def finish(self, run):
        self.assertEqual(run.code, 0, run.err)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_mpiexec_runs_a_rank_for_each_task(self):
        run = self.start_command("salloc", "--quiet", "-N", 3, "-n", 6,
                                 SLUICE.with_name("mpiexec"), subject(), "sum")
        self.finish(run)
        self.assertEqual(run.lines("rank "), sums(6), run.out)

    def test_mpiexec_runs_a_rank_on_each_node_if_no_tasks_were_asked_for(self):
        run = self.start_command("salloc", "--quiet", "-N", 3, SLUICE.with_name("mpiexec"),
                                 subject(), "sum")
        self.finish(run)
        self.assertEqual(run.lines("rank "), sums(3), run.out)

    def test_each_step_has_its_own_report(self):
        run = self.start_command("salloc", "--quiet", "-N", 2, "sh", "-c", '"$@" && "$@"', "sh",
                                 "srun", "--mpi=pmi2", subject(), "sum",
                                 env={**hosted.LIBRARY, "SLUICE_REPORT": "report-%j"})
        self.finish(run)
        self.assertEqual(len(list(self.directory.glob("report-*"))), 2, "reports")
        self.assert_reports_are_named(r"\d+\.\d+", 2)

    def assert_reports_are_named(self, pattern, count):
        reports = list(self.directory.glob("report-*"))
        self.assertEqual(len(reports), count, reports)
        for report in reports:
            self.assertRegex(report.name, f"^report-{pattern}$")
            report.unlink()

    def run_step(self, *arguments):
        variables = {**hosted.LIBRARY, "SLUICE_REPORT": "report-%j", "SLUICE_SECRET": SECRET}
        self.finish(self.start_command("srun", "--quiet", *arguments, subject(), "sum",
                                       stdin=endless_input(), env=variables))

    def test_a_job_that_is_a_whole_step_has_its_name(self):
        for nodes in 1, 2:
            self.run_step("-N", nodes, SLUICE, "run", "-n", 2)
            self.assert_reports_are_named(r"\d+\.0", 1)

    def test_jobs_that_share_a_step_have_a_report_each(self):
        twice = ("-n", 1, "sh", "-c", '"$@" && "$@"', "sh")
        for step in ((*twice, SLUICE, "run"),
                     (*twice, *HYDRA, "-hosts", "localhost"),
                     ("-N", 2, SLUICE, "run", "--local-nodes", 1)):
            self.run_step(*step, "-n", 2)
            self.assert_reports_are_named(r"\d+\.0-.*", 2)
