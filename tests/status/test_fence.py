"""What the status, the report and its page say of a recovery that went on without a machine."""

import signal
import time

from scene import PATIENCE, SceneTest, sluice

FROZEN = 5  # a leaf in both trees; the collector is on machine 0


class Fence(SceneTest):
    def overflow_without(self, machine, **options):
        self.start("late-collector", ranks=8, local_nodes=8, pool="128K", recovery="global", **options)
        self.signal_agents([machine], signal.SIGSTOP)
        self.flag("flood")
        return self.status_when(lambda status: status["recoveries_unconfirmed"] > 0)

    def summary_and_page(self):
        summary = sluice("report", "report.json", "--html", cwd=self.scratch)
        self.assertEqual(summary.returncode, 0, summary.stderr)
        return (sluice("report", "report.json", cwd=self.scratch).stdout,
                (self.scratch / "report.html").read_text())

    def assert_names_the_machine(self, figures, *texts):
        self.assertEqual([each["machine"] for each in figures["most_fenced_machines"]], [FROZEN])
        for text in texts:
            self.assertRegex(text, rf"Fenced[^\n]*machine {FROZEN}\b")

    def test_the_machine_is_named_while_frozen_and_both_times_follow_its_waking(self):
        status = self.overflow_without(FROZEN)
        ended_by = time.monotonic()
        text = sluice("status", self.job_id).stdout
        self.assert_names_the_machine(status, text)
        self.assertIn("not every machine has confirmed", text)
        self.assertEqual(status["recoveries"], 0)

        frozen_ms = (time.monotonic() - ended_by) * 1e3
        self.signal_agents([FROZEN], signal.SIGCONT)
        status = self.status_when(lambda status: status["recoveries_unconfirmed"] == 0)
        text = sluice("status", self.job_id).stdout
        self.finish()
        report = self.report()
        for figures in (status, report):
            self.assertGreater(figures["strict_recovery_ms"]["max"], frozen_ms)
            self.assertLessEqual(figures["recovery_ms"]["max"], figures["strict_recovery_ms"]["max"])
        summary, page = self.summary_and_page()
        self.assert_names_the_machine(report, text, summary, page)
        for shown in (text, summary, page):
            self.assertRegex(shown, r"(?s)Recoveries[^\n]*longest.*Strict time[^\n]*longest")
        self.assertIn(f"fenced: machine {FROZEN}", page)

    def test_the_status_says_why_it_has_no_recoveries_while_machine_0_is_frozen(self):
        self.start("late-collector", ranks=8, local_nodes=8, pool="128K", recovery="global")
        self.flag("flood")
        self.status_when(lambda status: status["recoveries"] > 0)
        self.signal_agents([0], signal.SIGSTOP)
        self.assertRegex(sluice("status", self.job_id).stdout, r"Recoveries +unknown.*machine 0")
        self.finish()

    def test_a_recovery_is_reported_although_the_fenced_machine_never_wakes(self):
        self.overflow_without(FROZEN, grace=0)
        self.signal_agents([FROZEN], signal.SIGKILL)
        self.assertEqual(self.job.wait(PATIENCE), 75)
        report = self.report()
        self.assertGreater(report["recoveries_unconfirmed"], 0)
        summary, page = self.summary_and_page()
        self.assert_names_the_machine(report, summary, page)
        for shown in (summary, page):
            self.assertIn("not every machine has confirmed", shown)
        self.assertNotIn("There were none", page)
